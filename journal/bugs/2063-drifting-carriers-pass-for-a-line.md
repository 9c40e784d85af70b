# 2063: Two carriers that drift, or one with a hum, pass the flagger whole

**How it showed.** Two carriers 100 Hz apart drift by 500 Hz a second, as a satellite's and its echo may. Their channel keeps all its weight, where it kept 27% in 5a247431. So it is with three that drift by 300 Hz a second, and with one whose amplitude and phase have a hum of 50 Hz.

**Promise.** C19: the flagger takes out carriers. Only five or more close together can pass for a line (docs/correlator.md).

**Cause.** New with the fix of 1392. `is_slow_line` asks only that the power fade and that 8.5 bins be filled. A beat gives the one and a drift the other, though the power itself repeats exactly.

**Fix.** A line's power must not repeat, and it must still fill its bins once a steady drift is taken out. These are the shares of 400 draws that passed for a line in a numpy model, with carriers within 300 Hz that drift by 200 to 3,000 Hz a second.

| | 300 Hz | 200 Hz | 100 Hz | two | three | four | hum |
|---|---|---|---|---|---|---|---|
| before | 100% | 99% | 49% | 88% | 92% | 98% | 100% |
| the power does not repeat | 100% | 99% | 48% | 0 | 3% | 29% | 0 |
| and the drift is taken out | 100% | 98% | 26% | 0 | 0.3% | 3% | 0 |

To take out the drift alone left the hum. To count the bins of the power's own spectrum left most sets of four.

**Cost.** Lines under 200 Hz lose more of their weight. A channel that has a line takes five small transforms where it took one, and an autocorrelation.

**What was left.** Five or more like carriers. In `radio/tests/system/correlator/six_close_carriers_are_no_line.py` six kept 82% of their weight, and three 36%.
In 0.15 s a line of 100 Hz is exactly a sum of some 15 steady tones of random strength, of which half carry most of the power. So a limit that takes out more carriers takes out more of such lines, as the tables here and in [1392](1392-line-under-a-kilohertz-is-flagged.md) show. Only a longer memory moves both limits, and every late start would have to wait for that to fill.

**Since then.** [The user names the lines](../observatory/the-user-names-the-lines.md), and no guess is left.

**Test.** `radio/tests/system/correlator/two_drifting_carriers_are_no_line.py`

**Found by** a tester of the fixes to the observatory's commands.
