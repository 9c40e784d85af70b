# 1386: small errors were neither right nor flagged

**How it showed.** Each was known as the cost of an earlier decision.

| error | cause | fix |
|---|---|---|
| With 8 bits, clipping below the threshold for flags lowered the flux by up to 3%. | A clipped value adds nothing to a weak source's correlation. | The filter bank divides its gains by the share of the values that were not clipped. With 1 in 100 clipped, the flux is 0.997 of the true one. |
| A carrier passed the kurtosis test for some cells after it came on. | A window that is half full of it has the kurtosis of noise. | The last 64 and the last 128 spectra are also tested, for a carrier only. Plain noise still loses 0.05%. |

**Wrong guesses.** We had thought that to make up for clipping takes a model of the voltages. It does not: a Gaussian source's correlation is multiplied by the mean slope of the digitiser, whatever else that hears.
We had thought that only later cells could show a new carrier. But its first few look like a burst, and after those a short window is full of it.

**Cost.** Both change the bits, so they are parameters, `restore_clipped` and `short_windows`, which `correlator` writes. A graph file that lacks them gives what it did.
The flagger adds up eight more cells for each one.

**What remains.** A carrier of under three times the noise takes more spectra to tell from it, and passes until then. Slight clipping of [4 bits](256-clipped-4-bit-samples.md) is not made up for, and [a weighted mean is low](1393-weighted-mean-is-low.md).

**Test.** `radio/tests/system/correlator/small_errors_are_flagged.py`.

**Found by** a review of the project's own records.
