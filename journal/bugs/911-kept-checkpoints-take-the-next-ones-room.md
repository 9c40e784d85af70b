# 911: On small disks, a graph that races to catch up can leave no room for its next checkpoint

A run with `--retain` and over 2 MiB of state on a machine races through a backlog that has filled its disks: it may stand, though it has input that it need not keep.

**Cause.** That of [968](968-large-checkpoint-has-no-room-on-full-disks.md), with no other program at work: the outputs, and the checkpoints that are kept for audits, take what each trim frees.

**Fixed so far.** The first fix of [883](883-checkpoint-takes-the-logs-last-room.md) made it far more likely: 9 runs of 10 stood, and 2 of 10 before. A checkpoint that lets logs of over 8 MiB be trimmed may now take the last room again; 3 runs of 6 then stood.
A larger reserve was tried for 968, and undone. To hold the kept checkpoints back was not tried.

**Fix.** [Room is reserved](../recovery/room-is-reserved.md) from the submission on.

**Test.** `tests/system/disks/kept_checkpoints_leave_room_for_the_next.py`.

**Found by** an independent tester, who attacked the fix of 883.
