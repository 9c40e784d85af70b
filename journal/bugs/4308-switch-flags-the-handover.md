# 4308: A switch from a feed that waits flagged the moment of the handover

**Found** by the checker's `switch-odd`. The next recording listened on another machine, and flagged what came while that receiver started.

**Cause.** Its claim on the old stream ended at once. [2985](2985-a-switch-from-a-waiting-feed-flags-samples.md) gave it 3 s, which a crowded host outlasts.

**Fix.** The claim lasts until the head says that one of the new feed's own receivers hears, or until the old receiver or the new run ends.

**What is left.** The next recording begins where `status` can prove that the old feed ends. The old log may have a few rounds more, which the receivers have let go of. The next has flags there (4 rounds in one trial), and the old one has the samples.

**Test.** `GivingUp.TheOldReceiversSupplyItHoweverLongTheNewOnesTake`, in `tests/sim/failover/receivers_test.cpp`.
