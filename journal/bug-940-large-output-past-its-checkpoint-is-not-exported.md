# 940: A run whose large output was trimmed past its last checkpoint cannot be exported

**Open.** A run with `--retain` ends on disks that have had no room for its next checkpoint while it saved over 64 MiB of one output, and its agents are then restarted: `export` finds no checkpoint to start from. Make room while status says that a disk is full, before the run ends or its agents are restarted.

Nothing is lost, and `read` works.

**Cause.** [747](bug-747-output-takes-the-checkpoints-room.md) trims such an output without waiting for a checkpoint, and an archive needs every log from one checkpoint on.

**What was tried.** Since [963](bug-963-no-checkpoint-on-full-disks.md) room is set aside for a small checkpoint, and full machines go on
holding cuts in memory. That leaves the case above. Not to trim there would stop the run instead. A full fix would compute a later checkpoint once there is room, after the run has ended. That has not been built.

**Test.** `tests/bugs/940_*.py`, which is expected to fail.

**Found by** an independent tester, who attacked the fix of 817.
