# 814: The repair of a stopped run took the room that it needed to resume

That was [584](584-repair-takes-the-last-room.md) again.

**Cause.** The first fix of [704](704-repair-rests-on-a-small-disk.md) kept no room for a run that had ended.

**Fix.** It does, but for a small copy that fits in half of it.

**Test.** `tests/system/disks/repair_of_a_stopped_run_leaves_room.py`.

**Found by** an independent tester, who attacked the fix of 704.
