# 1531: A small run with a retention stops a recording on empty disks

**How it showed.** With no fault, a run with 20 slow feeds retains 500 KB, on three disks with 1,021 MiB free. A recording with no end gets not one round acknowledged beside it, and one that was running waits too. It came with [the account of room](../recovery/one-account-of-room.md).

**Promise.** B8, F9: input is acknowledged for as long as the disks have room.

**Cause.** In `src/coordinator/runs/room_account.cpp`, `claims_of` decides that a run fits by `kept_bytes`, but then claims `all_bytes`, which adds a whole file for each log however slowly it grows. So `needed_bytes` can exceed the disk. A recording with no end must leave that much free.

**Fix.** A log claims no more of a new file than it writes in an hour. A run whose files could never all fit claims only two beyond its retention.

**Cost.** None.

**Test.** `tests/system/disks/recording_is_logged_beside_a_small_run.py`.

**Found by** a tester of the account of room.
