# 1392: the kurtosis flagger takes out a line under 1 kHz wide

**Open.** A line of 200 Hz, in a channel of 320 kHz, keeps 36% of its weight. This remains of [1241](1241-kurtosis-flagged-a-narrow-line.md).

**Cause.** It holds still within a block of 256 spectra, as a carrier does, and the 64 blocks that are remembered have only ten independent values of it.

**What was tried,** in a numpy model of the blocks' narrow power. The test for holding still gave way to one for fading: each quarter of the exponential distribution must have 6% of the blocks. These are the shares that passed for a line.

| memory | least ratio of the third moment | 300 Hz | 100 Hz | three tones | four tones |
|---|---|---|---|---|---|
| 64 blocks in 0.05 s | 1.17 | 99% | 77% | 100% | 93% |
| the same | 1.29 | 66% | 28% | 1% | 29% |
| 256 blocks in 0.8 s | 1.29 | 100% | 99% | 0 | 96% |
| 256 blocks in 3.3 s | 1.29 | 100% | 100% | 0 | 67% |

Carriers that were keyed, modulated, or of two levels never passed. But four steady tones within 210 Hz fade much as noise does, and every setting that kept the lines let them through.
That would trade this bug for one like [1500](1500-a-carrier-of-two-levels-passes-for-a-line.md), and make a late start need a second of input. So it was not built into the stage.

**Test.** `radio/tests/system/correlator/line_under_a_kilohertz_is_kept.py`.

**Found by** a tester of the correlator.
