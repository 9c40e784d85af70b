# 721: a plugin's parameter `start` was taken for the time of round 0

**How it showed.** `pin` by UTC exited 0 with rounds that were decades away, `read` gave nothing, and `--retain` deleted the transient.

**Cause.** The graph's start was the first integer named `start` of any node.

**Fix.** It is that of a built-in stage, or else that of `[defaults.params]`. Otherwise times go by the schedule.

**Test.** `radio/tests/system/correlator/stages_own_start_is_not_taken_for_utc.py`, which was seen to fail without the fix.

**Found by** an independent tester of the correlator's tools.
