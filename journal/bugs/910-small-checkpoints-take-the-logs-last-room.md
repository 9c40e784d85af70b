# 910: Several small snapshots took the last room, as one large one had

**Cause.** The fix of [883](883-checkpoint-takes-the-logs-last-room.md) judged each file alone.

**Fix.** It judges all that a machine has of one checkpoint.

**Test.** `tests/system/disks/small_checkpoints_leave_room_for_logs.py`, which was seen to fail without the fix.

**Found by** an independent tester, who attacked the fix of 883.
