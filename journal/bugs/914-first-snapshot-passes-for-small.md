# 914: The first snapshot of a large checkpoint passed for a small one, and took the logs' last room

**Cause.** The fix of [910](910-small-checkpoints-take-the-logs-last-room.md) counted only what was on disk, or being written.

**Fix.** It counts those in memory too.

**Test.** `tests/system/disks/first_snapshot_of_a_cut_leaves_room_for_logs.py`, which its finder saw fail without the fix.

**Found by** an independent tester, who attacked the fix of 910.
