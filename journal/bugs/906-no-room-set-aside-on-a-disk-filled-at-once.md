# 906: No room is set aside on a disk that another program fills while no log is written

Another program takes the last GiB of the disks while a run with `--retain` waits for input, far beyond its last checkpoint: it then stands, though it has input that it need not keep.

**Cause.** The room of [963](963-no-checkpoint-on-full-disks.md) is taken only by a write to a log, and only once under 1 GiB is free.

**What was tried.** To take it at the next measurement would still lose to a fast writer. To hold it from the start, on every disk, would do, but has not been tested under faults of the disks.

**Fix.** [Room is reserved](../recovery/room-is-reserved.md) from the submission on.

**Test.** `tests/system/disks/run_goes_on_after_a_large_disk_fills_at_once.py`.

**Found by** an independent tester, who attacked the fix of 963.
