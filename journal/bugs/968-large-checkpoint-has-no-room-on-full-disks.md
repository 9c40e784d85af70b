# 968: A checkpoint of over 2 MiB has no room on disks that are wholly full

The disks fill while a run with `--retain` and over 2 MiB of state on a machine is far beyond its last checkpoint, and no output has a whole file to free: it stands, though it has input that it need not keep.

**Cause.** Input is trimmed only up to a checkpoint on disk, and [963](963-no-checkpoint-on-full-disks.md) sets only 2 MiB aside for that.

**What was tried.** Room for two checkpoints of each run. That stopped runs that would have fitted ([905](905-reserve-stops-a-run-that-fits.md), [907](907-agents-on-one-disk-starve-each-other.md)), and was undone.
It would have to be held only while a trim could free more than that.

**Fix.** [Room is reserved](../recovery/room-is-reserved.md) from the submission on.

**Test.** `tests/system/disks/large_checkpoint_has_room_on_full_disks.py`.

**Found by** its author, while fixing 905.
