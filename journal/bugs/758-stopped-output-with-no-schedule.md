# 758: With no feed and no schedule, a stopped run's lost output was not computed again

Its three disks had been replaced. Not even the rounds that were known to have been saved came back, and `read` hung.

**Cause.** The tail was abandoned only if a feed or a schedule bounded it.

**Fix.** It is also once all of its machines are back, and the saved rounds are computed again. Its end stays in doubt, as docs/promises.md says, until the run is resumed or the output is sealed:
the only bound is the run's last round, and a run that was stopped should not go that far unasked.

**Test.** `tests/system/logs/stopped_run_with_a_last_round_recomputes.py`.

**Found by** an independent tester, who attacked the fix of 587.
