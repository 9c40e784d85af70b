# 1215: A run with a large state stood on full disks

A node had 156 MiB of state, on disks of 600 MiB. Another program filled them before the first checkpoint, so the input that had been read was never trimmed.

**Cause.** Room for checkpoints was set aside only if that left the logs half of the disk, though their retention needed far less.

**Fix.** With `--retain`, the logs are left what the retention needs and a file each, if that is less than half.

**Not chosen.** Room for one checkpoint would have fitted in half. But the first lets none go, so the run would have stood at the second.

**Cost.** Over half of a disk may be set aside. A disk that cannot hold two checkpoints beside the retention still gets none: that run does not fit.

**Test.** `SmallDisks.RoomIsKeptForALargeStateIfTheRetentionNeedsLittle`.

**Found by** a review of the limits that the journal admits.
