# 1533: A recording that will not fit bars the smallest replay

**How it showed.** With no fault, a run is to record 1.5 GB on disks of 1 GiB, of which 893 MiB are free. A replay that would save 1,600 bytes stays at round 0. Beside a run ten times as long it ends at once. It came with [the account of room](../recovery/one-account-of-room.md).

**Promise.** B11, P1: a run can be repeated, and a graph runs while two machines have room.

**Cause.** In `src/coordinator/runs/room_account.cpp`, `claims_of` gives a recording that needs up to twice the free room all of that as `wanted_bytes`, from its first round. That is more than is free. A replay must leave so much.

**Fix.** A recording counts as nearly fitting only if it lacks less than two files.

**Cost.** One that lacks more is given no room back by a repair.

**Test.** `tests/system/disks/small_replay_runs_beside_a_long_recording.py`.

**Found by** a tester of the account of room.
