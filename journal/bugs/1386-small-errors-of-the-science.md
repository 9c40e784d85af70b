# 1386: small errors were neither right nor flagged

**How it showed.** Each was known as the cost of an earlier decision.

| error | cause | fix |
|---|---|---|
| With 8 bits, clipping below the threshold for flags lowered the flux by up to 3%. | A clipped value adds nothing to a weak source's correlation. | The filter bank divides its gains by the share of the values that were not clipped. With 1 in 100 clipped, the flux is 0.997 of the true one. |
| With [4 bits](256-clipped-4-bit-samples.md), it lowered the flux by 7.5% when 1 value in 18 had an outermost code. | Those codes are not logged as 127. | The filter bank knows such samples by their steps of 6, and takes 0.73 of the outermost for clipped. The flux is 1.002 of the true one. |
| A carrier passed the kurtosis test for some cells after it came on. | A window that is half full of it has the kurtosis of noise. | The last 64 and the last 128 spectra are also tested, for a carrier only. Plain noise still loses 0.05%. |

**Wrong guesses.** We had thought that to make up for clipping takes a model of the voltages. It does not: a Gaussian source's correlation is multiplied by the mean slope of the digitiser, whatever else that hears.
We had thought that only later cells could show a new carrier. But its first few look like a burst, and after those a short window is full of it.

**What was rejected.** The decoder could log the outermost codes of 4 bits one step further out, which by calculation leaves about 1%. But a recording would then give other frames than a run has logged of it, and could not be resumed.

**Cost.** All change the bits, so they are parameters, `restore_clipped` and `short_windows`, which `correlator` writes. A graph file that lacks them gives what it did.
The flagger adds up eight more cells for each one. Samples of 4 bits are read once more.

**What remains.** A carrier of under three times the noise takes more spectra to tell from it, and passes until then. And [a weighted mean is low](1393-weighted-mean-is-low.md).

**Test.** `radio/tests/system/correlator/small_errors_are_flagged.py`, and `radio/tests/system/correlator/slight_clipping_of_4_bits_costs_no_flux.py`.

**Found by** a review of the project's own records.
