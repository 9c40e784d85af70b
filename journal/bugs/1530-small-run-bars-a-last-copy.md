# 1530: A small run with a retention bars the repair of a last copy

**How it showed.** A run with 40 slow feeds retains 1 MB, on five disks of 1 GiB with 893 MiB free. The three machines that have an earlier run's 128 MiB of input are lost, 15 s apart. No copy is made, not even of the last, so acknowledged input is lost. Status says that a repair waits for room. It came with [the account of room](../recovery/one-account-of-room.md).

**Promise.** S1, B14: when a copy is lost another is made.

**Cause.** In `src/coordinator/runs/room_account.cpp`, `claims_of` decides that a run fits by `kept_bytes`, but then claims `all_bytes`, which adds a whole file for each log however slowly it grows. So `needed_bytes` can exceed the disk. A last copy must leave that much free.

**Fix.** A log claims no more of a new file than it writes in an hour. A run whose files could never all fit claims only two beyond its retention.

**Cost.** None.

**Test.** `tests/system/disks/last_copy_is_mended_beside_a_small_run.py`.

**Found by** a tester of the account of room.
