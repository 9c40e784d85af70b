# 1393: a weighted mean of very short integrations is low

**How it showed.** For integrations of `n` spectra it is low by up to 2/`n`: 1.6% at the shortest, and a millionth at six seconds. This remains of [1386](1386-small-errors-of-the-science.md).

**Cause.** [The weights](../observatory/weights-and-feed-angles.md) come from the same samples as the values.

**What was tried.** Each channel's power was pooled with those of the 16 nearest that were within 4 sigmas of it, so that a line kept its own. The mean was then 0.999 of the true one.
But a weight could no longer be worked out from the set's own powers, as docs/correlator.md says and `textbook_test.py` checks. In an integration that was mostly flagged, some differed from that by 76%.
No weight can both be that formula and be free of the bias, so the change was undone.

**A second attempt** built two more into `ms`. Each takes the powers from other samples, if those agree with the value's own within 4 sigmas. Integrations had 128 spectra, and in the ripple every other channel had a gain of 1.25.

| the powers of | weighted mean | by channel, with a ripple | weight × variance there | a second correlation's weights |
|---|---|---|---|---|
| the value itself, as now | 0.984 | 0.984 | 0.97 and 0.99 | the night's |
| the next channel | 0.999 | 0.972 | 0.61 and 1.71 | the night's |
| the integration before | 1.000 | 1.000 | 0.99 and 1.01 | up to 110% off in its first integration |

The second is worse than the bug wherever the band is not flat. The third cures it, but a span has no integration before its first, so it fails `times_and_frequencies_test.py`: a second correlation is no longer what the night gave. Both were undone.
Of weights made from the value's own powers and product, only one that grows with the coherence has no bias, and that would favour interference.
The bias is the same share of every weak source, so a weak calibrator that is averaged in the same way takes it out.

**Fix.** `ms` and Python refuse integrations of under 400 spectra, where the bias would pass 0.5%. `--plain-weights` takes no weight from the samples at all, and so has no bias.
It is not the default, and is not chosen silently for short integrations, since its weights are the inverse of the variance only for inputs at their nominal power.

**Test.** `radio/tests/system/correlator/weighted_mean_is_not_low.py`.

**Found by** a review of the project's own records.
