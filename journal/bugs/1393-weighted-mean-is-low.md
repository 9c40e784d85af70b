# 1393: a weighted mean of very short integrations is low

**Open.** For integrations of `n` spectra it is low by up to 2/`n`: 1.6% at the shortest, and a millionth at six seconds. This remains of [1386](1386-small-errors-of-the-science.md).

**Cause.** [The weights](../observatory/weights-and-feed-angles.md) come from the same samples as the values.

**What was tried.** Each channel's power was pooled with those of the 16 nearest that were within 4 sigmas of it, so that a line kept its own. The mean was then 0.999 of the true one.
But a weight could no longer be worked out from the set's own powers, as docs/correlator.md says and `textbook_test.py` checks. In an integration that was mostly flagged, some differed from that by 76%.
No weight can both be that formula and be free of the bias, so the change was undone.

**Test.** `radio/tests/system/correlator/weighted_mean_is_not_low.py`.

**Found by** a review of the project's own records.
