# 1532: A recording that will not fit bars its own repair on empty disks

**How it showed.** The only run is to record 1.5 GB on disks of 1 GiB, and has 128 MiB. A machine is lost. Its input stays at two copies, though a machine with an empty disk is up. A run ten times as long is mended at once. It came with [the account of room](../recovery/one-account-of-room.md).

**Promise.** S1: when a copy is lost another is made.

**Cause.** In `src/coordinator/runs/room_account.cpp`, `claims_of` gives a recording that needs up to twice the free room all of that as `wanted_bytes`, from its first round. That is more than is free. Every repair but that of a last copy must leave so much.

**Fix.** A recording counts as nearly fitting only if it lacks less than two files.

**Cost.** One that lacks more is given no room back by a repair.

**Test.** `tests/system/disks/long_recording_is_mended_on_empty_disks.py`.

**Found by** a tester of the account of room.
