# 270: a follower ended short just after etcd was put back

**Showed.** `tidelock_sim --analysts --seed 91201361` at c29404f: a follower ended at round 81, with 87 confirmed.

**Cause.** The run was done at round 57, and was resumed. etcd went back to when it was done, and a new follower read that plan before any agent
had noticed. It asked the head for the end, and took any answer as confirming the plan, even one that said 81 and "not the last".

**Fix.** An answer beyond the plan's last round shows that the plan is old, and the follower waits. The seed passes at c29404f with this change alone.

**Test.** `AFollowerDoesNotEndWhereTheRunDidBeforeItWasResumed` in tests/sim/recovery/after_etcd_is_lost_test.cpp.

**Found by** the review that listed the known bugs at c29404f.
