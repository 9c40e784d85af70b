# 1386: three small errors are neither right nor flagged

**Open.** Each was known as the cost of an earlier decision.

| error | cause | what was considered |
|---|---|---|
| Clipping below the threshold for flags lowers the flux: by up to 3% with 8 bits, and 5% with 4 ([256](256-clipped-4-bit-samples.md)). | A clipped value adds nothing to a weak source's correlation. | A lower threshold flags a 4-bit digitiser that is set well. To correct the flux takes a model of the voltages' distribution, which interference breaks. While the level is steady, calibration takes the loss out as a gain. |
| A carrier passes the kurtosis test for some cells after it comes on. | A window that is half full of it has the kurtosis of noise. | Only later cells can show it. To hold 15 back changes the lag of every stage behind the filter banks. |
| A weighted mean of integrations of `n` spectra is low by 2/`n`. | [The weights](../observatory/weights-and-feed-angles.md) come from the same samples as the values. | Weights from the integration before would depend on where the reading began, and be wrong for a burst. Those from nearby channels are wrong at every line. |

None of these was built.

**Test.** `radio/tests/system/correlator/small_errors_are_flagged.py`.

**Found by** a review of the project's own records.
