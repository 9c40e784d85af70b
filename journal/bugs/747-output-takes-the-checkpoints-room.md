# 747: `--retain` came too late for full disks if the output was large

One trim freed a little, the output filled it, and the run stood for good.

**Cause.** Nothing more can be trimmed until the next checkpoint is on disk, and the output took the room first.

**Fix.** While an output's disks are full, and for 3 s after, it goes on only slowly, and is trimmed without waiting for a checkpoint.

**Cost.** A run that is stopped just then may have no checkpoint from which its retained output can be audited. It is [exported](940-large-output-past-its-checkpoint-is-not-exported.md) from an earlier one.

[Reserved room](../recovery/room-is-reserved.md) has since replaced that fix, and its cost.

**Test.** `tests/system/disks/late_retain_frees_room_from_a_large_output.py`.

**Found by** an independent tester, who attacked the fix of 585.
