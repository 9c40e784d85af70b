# Saturation: leave it out, count it, and flag on the count

Spectra are 8 bits, and were clipped in silence. A tone 19 dB above a channel's noise came out at 0.59 of its amplitude, 17 degrees off, at full weight.

Flagging the values that do not fit is not enough: those that remain are the small ones, so the mean is still wrong, only with less weight.
Tones of growing strength in noise, through two inputs (`radio/tests/system/correlator/sky_test.py`):

| amplitude at the digitiser | 3 | 5 | 6.5 | 7.5 | 9 | 11 | 20 | 20, with a gain of 0.25 |
|---|---|---|---|---|---|---|---|---|
| power of what remains, over the truth | 1.00 | 0.99 | 1.01 | 0.99 | 0.99 | 0.94 | nothing remains | 1.00 |
| flagged | | | | | yes | yes | yes | |

So saturation has a value of its own, (-128, 0), engines count it for each input and channel, and `ms` flags on the count. The limit of 0.1% is from theory:
cutting that share off Gaussian noise lowers its power by 0.65%, and cutting 1% lowers it by 4.4%. It is an option of `ms` and not of the graph, so it can be chosen afterwards.

Not built: keeping the clipped values and only counting them, which leaves a burst in the sum at a wrong strength; and flagging an integration for a single value, which lets
one spark cost a second of the whole band.

**The digitiser saturates too,** and that harms every channel. One clipped sample is harmless and common, so a round counts as saturated when more than 1 value in 64 is at a limit.
