# 4402: After a wait, a board's logged samples were never deleted

**Found** by a trial: the feed caught up, and its machine went on writing all of the stream to its disk.

**Cause.** The head vouched for only the last 4,096 runs. The rest were compared with the log one at a time, more slowly than new ones came.

**Fix.** [An outline of the gaps](../observatory/an-outline-of-the-gaps.md).

**Test.** `Receiving.ABacklogWithAGapInEveryBlockIsLoggedAndDeletedAtOnce`, in `tests/sim/failover/receivers_test.cpp`. It passes without the fix too, since the simulator's comparisons take no time. Only the trial has shown the difference.
