# 1213: The repair of an old run stopped the live one

A rack was lost. The others fetched whole copies of last night's input, which could never fit, until their disks were full.

**Cause.** A repair left room only if its own log had been trimmed. Nobody asked whether a copy could fit, and none was ever given up.

**Fix.** A repair books all that it lacks with [the account](../recovery/one-account-of-room.md), and is undone if it no longer fits.

**Cost.** Such input stays short of its full redundancy until there is room. Status names the machines.

**Tests.** `SmallDisks.TheRepairOfAnOldRunWaitsForRoomThatTheRecordingDoesNotNeed` and `ARepairThatNoLongerFitsGivesItsRoomBack`.

**Found by** a tester of the logs.
