# 1211: A guest's records filled the disks, and its host stood

With no fault, a guest with 8 MiB of state took the rest of two disks. Its output waited, as promised, but its nodes went on leaving records.

**Cause.** Only a guest's logs left room for the recordings.

**Fix.** Records and checkpoints ask [the account](../recovery/one-account-of-room.md) too, and no room is set aside for a guest.

**Cost.** On tight disks a guest goes without some records, so its audits start earlier. Its checkpoints may stay in memory.

**Test.** `SmallDisks.AGuestsRecordsLeaveTheRecordingItsRoom`.

**Found by** a tester of guests.
