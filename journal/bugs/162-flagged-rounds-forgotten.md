# 162: `flagged` fell to 0 when etcd was lost

**Showed.** Status counted 1,000 flagged rounds, and after `recover` none.

**Cause.** The count was only in etcd.

**Fix.** The plan takes it when it rises: at once if the run has ended, and otherwise at most every 2 s. What status has shown
in between is kept by the fix of [276](276-counts-go-back-after-a-recovery.md).

**Tests.** tests/system/status/flagged_count_outlasts_a_recovery.py, whose set-up now waits for the count and not for the clock, and
`ALiveRunStillCountsItsFlaggedRounds` in tests/sim/recovery/after_etcd_is_lost_test.cpp.

**Cost.** A field in the plan, and a change of the plan every 2 s while any feed is being flagged.

**Found by** the review that listed the known bugs at c29404f.
