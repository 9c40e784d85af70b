# 585: `--retain` did not help once a feed had filled the disks

That is the remedy that the alert gives. But the graph had no room to read on, so nothing could be trimmed.

**Cause.** [197](197-feed-ahead-fills-the-disks.md)'s limit held only for a run that had a retention already.

**Fix.** It holds for every run. Without a retention only the room for checkpoints and one file is kept.

**Test.** `tests/system/disks/retain_can_be_given_to_full_disks.py`.

**Cost.** A feed that is far ahead of its graph waits 64 MiB, and the checkpoints' room, before its disks are full. [302](302-feed-fills-the-disks-without-a-coordinator.md)'s cost is now that of every run.

**Found by** an independent tester of the log, who attacked the fix of 197.
