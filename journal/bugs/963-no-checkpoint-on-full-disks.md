# 963: A run with `--retain` could take no checkpoint on full disks, and stood for good

The test of [747](747-output-takes-the-checkpoints-room.md) failed now and then. The disks were full of input that had been read, and that only a later checkpoint would let go.

**Causes.** Three things kept that checkpoint from being made, and the fix of 747 got past them only if the graph crawled for long enough.

1. A snapshot's second copy, even that in memory, was never asked of a machine whose disk had been full in the last 3 s. With all of them full, no cut was held or saved.
2. Cuts are named ahead of the graph, which stood. Its last could be far behind, after a race in which cuts were missed, or a time without a coordinator.
3. The logs took any room before the checkpoint did.

**Fix.**

1. A full machine is asked if there is no other.
2. A part that has stood on full disks for 2 s, beyond its last cut, rewinds and takes a cut at the last round that it has saved. That replay needs no room. The wait decides only when.
3. An agent sets 2 MiB aside once its disk has under 1 GiB free, in a file with no name, which only checkpoints and small files such as plans may use (`linux/disk/reserve.hpp`).

A disk's free room is now also counted down by what is written between two measurements, so that a fast feed does not overshoot its limit.

**Cost.** A disk is full 2 MiB sooner for each agent on it. Such a stall costs a rewind. Nothing is set aside on a file system without `O_TMPFILE` and `fallocate`.
There, and for a [larger checkpoint](968-large-checkpoint-has-no-room-on-full-disks.md), only the fix of 747 makes room.

**Test.** `tests/system/disks/checkpoint_is_made_on_full_disks.py`, which was seen to fail without the fix.

**Found by** the test of 747, on a loaded host.
