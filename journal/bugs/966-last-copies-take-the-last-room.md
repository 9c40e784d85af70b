# 966: The repair of last copies took the last room, and the run stood for good

Two of five machines had failed, and a third was silent for a moment. The test of 814 failed so under pauses.

**Cause.** [584](584-repair-takes-the-last-room.md) lets the repair of a last copy take all the room. But then no output is saved and nothing is trimmed, so that repair never ends either.

**Fix.** In a log that is being trimmed it leaves half a file's worth, unless the copy would be complete, a seal waits for it, or the run has ended.

**Cost.** On a disk that cannot hold all of a last copy, 32 MiB more of it waits for trimming to make room.

**Test.** `tests/system/disks/repair_of_last_copies_leaves_room.py`, which was seen to fail without the fix.

**Found by** its author, while running the test of 814 with pauses of single agents.
