# 2680: A stop dropped the last samples that had been heard

**Promise.** No sample that reached a machine is thrown away.

**Cause.** `stop` closed the logs at once, and the receivers after that. To keep what was left would have barred a `drain` after every stop, so each agent dropped a remainder of up to 4 s.
It could not tell what came after the order from what the log had yet to take.

**Fix.** A stop has two steps. The order closes the receivers, and the run ends when their machines report less than a round unlogged. It waits for 5 s at most, and not for a feed that is closed or has a listed machine down.
Whatever is left then stays on its machine, however little, and status names it. Only the part of a round in which the stream ended is dropped.

The order is in the plan from the first step, so another coordinator finishes it.

**Rejected.**
- To keep the remainder as `kept`. Every stop would then leave a line in status, for samples that could have been logged.
- To wait until the log has what was heard before the order, while the receivers go on. The agents would need telling whether that wait had succeeded, and would still drop something.

**Tests.** `Receiving.AnOrdinaryStopLogsEveryWholeRoundThatWasHeard` and `Receiving.AStopKeepsEvenAMomentThatCannotBeLogged`, in `tests/sim/failover/receivers_test.cpp`.
