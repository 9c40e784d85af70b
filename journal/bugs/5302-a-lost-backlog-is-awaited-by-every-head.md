# 5302: Every new head awaited a backlog that had been given up

**Found** by a trial of the fix for [4702](4702-reboot-flags-the-whole-backlog.md). An antenna's only machine died in a catch-up, and stayed off. Each later failover stopped the array for 39 s, and not for 10.

**Cause.** The plan kept a machine's backlog for as long as that was down and listed.

**Fix.** The coordinator drops the number once the machine has been down for that long.

**Test.** `Unicast.ABacklogThatWasAwaitedInVainIsNotAwaitedByTheNextHead`, in `tests/sim/failover/receivers_test.cpp`.
