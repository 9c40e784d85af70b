# 1392: the kurtosis flagger takes out a line under 1 kHz wide

**How it showed.** A line of 200 Hz, in a channel of 320 kHz, kept 36% of its weight. This remains of [1241](1241-kurtosis-flagged-a-narrow-line.md).

**Cause.** It holds still within a block of 256 spectra, as a carrier does, and the 64 blocks that are remembered have only ten independent values of it.

**What failed first,** in a numpy model of the blocks' narrow power. The test for holding still gave way to one for fading: each quarter of the exponential distribution must have 6% of the blocks. These are the shares that passed for a line.

| memory | least ratio of the third moment | 300 Hz | 100 Hz | three tones | four tones |
|---|---|---|---|---|---|
| 64 blocks in 0.05 s | 1.17 | 99% | 77% | 100% | 93% |
| the same | 1.29 | 66% | 28% | 1% | 29% |
| 256 blocks in 0.8 s | 1.29 | 100% | 99% | 0 | 96% |
| 256 blocks in 3.3 s | 1.29 | 100% | 100% | 0 | 67% |

Carriers that were keyed, modulated, or of two levels never passed. But four steady tones within 210 Hz fade much as noise does, and every setting that kept the lines let them through.
That would trade this bug for one like [1500](1500-a-carrier-of-two-levels-passes-for-a-line.md), and make a late start need a second of input. So it was not built into the stage.

**A second model** looked back 0.15 s, and joined each of these to the test for fading. These are the shares of 150 draws that passed.

| also | 200 Hz | 100 Hz | three tones | four tones | six tones |
|---|---|---|---|---|---|
| nothing | 99% | 99% | 89% | 99% | 99% |
| the power's own spectrum fills 8 bins | 99% | 45% | 0 | 50% | 82% |
| the power does not repeat | 78% | 55% | 1% | 4% | 41% |
| the voltage's fine spectrum fills 8.5 bins | 99% | 65% | 0 | 2% | 54% |

**Fix.** The last, as a `SlowLineFinder`. We had thought that it needs all 48,000 spectra. But 256 of them, evenly spaced, show how many bins are filled, since aliasing only moves those.
The line now keeps all its weight, and three or four tones lose just what they did. A graph with no `line_stride` is flagged as it was.

**What failed in the stage.** To allow for noise by the narrow signal's share of the power was too rough: four tones kept 51% of their weight, where they had kept 27%. Bins under twice the mean are left out instead.

**Cost.** With the flagger on, each channel has 1 KB more state. A late start of the default array needs 0.15 s of input, where it needed 0.05.
Five or more like carriers within a few hundred hertz can pass for a line. A line of 100 Hz still loses half of its weight. Some such limit is unavoidable: for 0.15 s, a line of 7 Hz is a carrier.

**What was left.** Lines under 200 Hz. One of 100 Hz kept 52% of its weight. It is the other side of what was left of [2063](2063-drifting-carriers-pass-for-a-line.md), which has the argument.

**Since then.** [The user names the lines](../observatory/the-user-names-the-lines.md), and no guess is left.

**Test.** `radio/tests/system/correlator/close_carriers_are_no_line.py`, and `radio/tests/system/correlator/line_of_100_hertz_is_kept.py`.

**Found by** a tester of the correlator.
