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

**A different unfinished checkpoint on every disk** was at first left as a case that no seed had shown. Seed 4 showed it once [1909](1909-pins-first-output-cannot-be-made-again.md) had moved the trims.
We suspected the checkpoint that 1909 retains, but the trace had only the safe one, at round 1,728. Three coordinators in turn had each begun to save another, at 2,176, 2,304 and 2,775, and each had filled one disk.
So now, once no old checkpoint is left to make way, the unfinished ones go too, but for the one that is being saved. That needs a safe checkpoint whose input is all there. Until no report has them they count for nothing, which answers the objection above.
Having a new coordinator finish its predecessor's would not do: the machine that has it may be away, or a crash may have taken one of its snapshots. The tests are `UnfinishedCheckpointsMakeWayForTheNext` and, for the late report, one in `cut_keeper_test.cpp`.
The latest stays while some log's members cannot vouch for its end, since it may be all that shows how far that had got.

**Still open.** Of seeds 0 to 99 of `ARunThatFitsEnds`, seed 9 stands, with or without 1909. Its feed is 44 MiB ahead of the graph, against a retention of 24, and two of three disks have no room for the output.
Only the safe checkpoint is left, and input is trimmed right up to it. The two full disks have only 36 and 44 MiB for logs, beside the room for checkpoints.
By reading, `feed_limits` lets a feed take the last byte in two ways. It always allows half a second of lead, here 32 MiB, whatever is free, and counts that from the furthest round that a node has ever reached, not from what is saved. And the new head of a lone recording takes its window, of 32 MiB too, before it is given a limit.
With no output there is no checkpoint, and so no trim. The remedy would be to cut the lead to what leaves the outputs their room, and to hold that head as [1600](1600-later-recording-takes-the-first-ones-room.md) holds others. That slows every failover of a feed, and has not been tried.

**Tests.** `tests/sim/logs/large_state_test.cpp`, two in `tests/unit/linux/reserve_test.cpp`, and `SmallDisks.RoomIsKeptForALargeStateIfTheRetentionNeedsLittle`.

**Found by** a review of the limits that the journal admits, and the rest by running its script on a loaded host.
