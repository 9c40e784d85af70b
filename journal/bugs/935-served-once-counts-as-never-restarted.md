# 935: An old disk was believed by `recover` if its machine had served for a moment

One machine came back from a snapshot, together with etcd, and another was slow to boot. `recover` did not wait for that one: `read` exited 0 with half, and other bytes were acknowledged.

**Cause.** [581](581-old-disks-hide-an-epoch-among-five.md) waits if any other machine has restarted, but a process that had served under any map counted as having kept running. That shows nothing about its disk.

**Fix.** A process counts as restarted until a coordinator has seen it catch up (`Recovery::caught_up`): every closed run has been checked, its disk has the open runs' plans,
and etcd is followed by all machines in service, or by a process that has caught up.

**Tests.** `tests/system/recovery/old_disk_that_served_once_catches_up.py`, and `AbsentAndOld.ARestartHoldsARecoveryUpOnlyUntilTheMachineHasCaughtUp`.

**Cost.** Availability. After a power cut from which one machine stays off, the restarts go on counting until it is back or forgotten, so a loss of etcd meanwhile waits for it. Reports and directives have a field more.

**Found by** an independent tester, who attacked the fix of 581.
