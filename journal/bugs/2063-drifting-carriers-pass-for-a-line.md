# 2063: Two carriers that drift, or one with a hum, pass the flagger whole

**Open.** Two carriers 100 Hz apart drift by 500 Hz a second, as a satellite's and its echo may. Their channel keeps all its weight, where it kept 27% in 5a247431. So it is with three that drift by 300 Hz a second, and with one whose amplitude and phase have a hum of 50 Hz.

**Promise.** C19: the flagger takes out carriers. Only five or more close together can pass for a line (docs/correlator.md).

**Cause.** New with the fix of 1392. `is_slow_line` asks only that the power fade and that 8.5 bins be filled. A beat gives the one and a drift the other, though the power itself repeats exactly.

**Test.** `radio/tests/system/correlator/two_drifting_carriers_are_no_line.py`

**Found by** a tester of the fixes to the observatory's commands.
