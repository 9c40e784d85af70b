# 1215: A run with a large state stood on full disks

A node had 156 MiB of state, on disks of 600 MiB. Another program filled them before the first checkpoint, so the input that had been read was never trimmed.

**Cause.** Room for checkpoints was set aside only if that left the logs half of the disk, though their retention needed far less. With that mended, the script still stood in 2 of 11 runs on a loaded host.
The room for two checkpoints was halved as soon as the *run* seemed to have one, and a rewind to a cut in memory passed for that. The logs took the other half. The first checkpoint then trimmed too little to make room for the second.
A machine that had no copy of the first, or whose copy was let go, was as short.

Reading on, and faults from seeds on simulated disks that only just fit, gave five more ways to stand.

- An agent that restarted with two checkpoints on its disk was granted no room, so the logs could take what the older one freed.
- Old checkpoints, which go only when trimming passes them, had the room that the logs needed to get that far.
- So had one that only some disks had had room for.
- A node's full disk counted as a keeper, so a third machine that had its room was never asked.
- A file that a restart had torn within a large snapshot was kept for a small one before that.

**Fix.** With `--retain`, the logs are left what the retention needs and a file each, if that is less than half. Each machine is granted room for two checkpoints for as long as the run logs, and its own files count towards that, also after a restart.
Once full disks have stopped the logs for five seconds, old checkpoints that no pin needs go one by one, and the one that is being saved may use the kept room. A full disk is no keeper to count on. What a torn file still has is moved to a new one.

**Not chosen.** Room for one checkpoint would have fitted in half. But the first lets none go, so the run would have stood at the second.
Deleting an unfinished checkpoint would be quicker than completing it, but a report that is under way could still make it count as safe.

**Cost.** Over half of a disk may be set aside, and a machine with less than its most of a checkpoint keeps up to twice what it did. After such a stop, the oldest retained rounds may have only records to be run again from.
A disk that cannot hold two checkpoints beside the retention still gets none: that run does not fit. Old checkpoints make way only if the stages declare 1 MiB of state or more.
Several changes of coordinator, each during a save, could leave a different unfinished checkpoint on every disk. No seed has shown that.

**Tests.** `tests/sim/logs/large_state_test.cpp`, two in `tests/unit/linux/reserve_test.cpp`, and `SmallDisks.RoomIsKeptForALargeStateIfTheRetentionNeedsLittle`.

**Found by** a review of the limits that the journal admits, and the rest by running its script on a loaded host.
