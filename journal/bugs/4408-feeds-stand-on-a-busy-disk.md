# 4408: Feeds stood for good when their samples were on another machine's busy disk

**Found** by a trial: a machine was drained during a catch-up, and its feeds logged no more.

**Cause.** A pull that took over 2 s was dropped and repeated, and each repeat lengthened the disk's queue.

**Fix.** [Slow is not absent](../observatory/slow-is-not-absent.md).

**Test.** `SlowDisk.HasNothingFlaggedAndReadsNothingTwice`, in `tests/sim/failover/receivers_test.cpp`.
