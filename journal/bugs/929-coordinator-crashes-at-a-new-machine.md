# 929: the coordinator could crash when a disk's plan named machines that it did not know

**Cause.** In that very step it weighed every machine as its successor, and read beyond the end of the failure detector's list.

**Fix.** It weighs only those that the detector has seen.

**Test.** `Roll.MachinesThatADisksPlanHasJustBroughtAreNotHandedOverTo`, and the seed. Both crashed without the fix.

**Found by** the simulator, `--operators --seed 3300031`.
