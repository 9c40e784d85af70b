# 4702: A reboot during a catch-up flagged the whole backlog

**Found** by a trial: a lone receiver's machine was away for 20 s, with 40 s of samples on its disk. All were flagged after 10 s.

**Cause.** Every machine was awaited for `--hold`, whatever it had. The new head had never heard from it.

**Fix.** [Slow is not absent](../observatory/slow-is-not-absent.md): the plan says how long each machine's backlog is, and the head waits so long.

**Tests.** `SlowDisk.IsAwaitedForAsLongAsItsBacklogThoughTheCoordinatorGoesToo` and `IsNotAwaitedForEverOnceItIsDown`, in `tests/sim/failover/receivers_test.cpp`.
