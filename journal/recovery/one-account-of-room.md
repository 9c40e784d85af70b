# One account of each disk's room

## The problem

A run that fits its disks stood for good whenever something else took the room. Each writer had been given its own rule as it was caught:
a feed in [197](../bugs/197-feed-ahead-fills-the-disks.md), and repairs in [584](../bugs/584-repair-takes-the-last-room.md), 814 and 966. None of those rules knew of racks, and only the feed's knew of other runs.
Testers then found a guest's records ([1211](../bugs/1211-guests-records-fill-the-disks.md)), an old run's repair ([1213](../bugs/1213-old-runs-repair-stops-the-live-one.md)) and unequal racks ([1214](../bugs/1214-feed-fills-the-small-racks.md)).

## The rule

Each recording claims, on each machine, what it has yet to write until it ends or trimming keeps up: its retention, a file and five seconds for each log, less what is there already.
From the sum of the claims, `coordinator/runs/room_account` gives each writer of each run a number of bytes to leave free.

- **Logs** obey through their heads' limits. A run that must give way goes round a tight disk if it can.
- **Repairs, checkpoints and records** book their bytes with the disk first, so that several cannot count on the same room. A refusal does not make the machine count as full, or the recording would leave it too.
- **A repair books all that it lacks,** and does not begin otherwise. The coordinator moves it to a machine where it fits. A last copy takes what it can, short of the recordings that fit. A seal takes any room.
- **A repair that no longer fits is undone.** That takes two words: the coordinator's, that complete holders have two copies' worth, and the agent's, that it fetched every byte of the copy itself. So a copy that merely has a damaged record is never given up.

This deleted the repairer's three cases, and the guests' own limits.

| also considered | why not |
|---|---|
| Preallocate each recording's claim, as [checkpoints' room](room-is-reserved.md) is | It would keep other programs out too. But a long retention would take most of a disk at submission, and a claim moves with each failover. |
| Let each agent work the claims out | It does not know how far other machines' logs have got, nor who could stand in for it. |
| Keep the old claim, of two files for each log whatever it has already | A run that has reached its retention would keep 128 MiB for each log from repairs, for ever. |
| Have a failed run obey its `--retain` | It would delete input that nothing has read. |

## It is not the only account

The title was the aim. Five parts work room out, each with a sum of its own, and they can disagree by a file or a checkpoint.

| part | decides |
|---|---|
| `coordinator/runs/admission` | whether a submission fits the cluster, with a rack away |
| `coordinator/runs/room_account` | what each run must leave on each disk for the others |
| `coordinator/runs/feed_limits` | what a feed must leave for its own graph, and for machines that are away |
| `agent/snapshots/checkpoint_room`, with `core/kept_room` | what an agent sets aside for checkpoints |
| `linux/streams/shelf` | what a receiver leaves free, beyond what it is told |

## What it costs

On tight disks a repair waits, perhaps until the recording ends, and status says so. A recording with no end, or one that has failed, stops sooner by what the others claim.
Saved rounds and finished copies are never given back, so a recording that is submitted later gets only what is left. Recordings with no retention and no last round claim only seconds, and share the room as it comes.

## The rules in full

Only a checkpoint lets input be deleted. So while a run logs, each agent sets aside room for its share of two, the last and the next, which neither the logs nor another program can take. A share is
twice the snapshots of the machine that has most, or four times with `--retain`, and never more than a whole checkpoint. Each agent also
keeps 2 MiB for plans, and up to 8 MiB that the logs may write while a checkpoint has borrowed the rest. The room is in a file with no name, which `df` counts and `du` does not. A guest gets none. Nor does a run whose logs would be left under 64 MiB, or under both half of what was free and what their retention needs;
its checkpoints are taken as they fit. A graph that full disks have stopped far beyond its last checkpoint rewinds once, to take another. If they stop its logs for five seconds, its older checkpoints go.

Room is promised at submission. `submit` exits 2 unless the `--retain` fits beside the other recordings' promises, while the largest rack, or one machine, is away.
That counts a file more for each log, two checkpoints, and a stated `--bridge`. Five machines, or three racks, must so have room for whole copies.
A run with only `--rounds` is judged likewise if another recording has a promise. A run that is submitted again is judged only if it is to keep more.
One that waits for its `--machines` is judged when they have come, and starts only once it fits. Status says so meanwhile.

A recording **fits** a disk if all that its `--retain` or its `--rounds` keeps there does. It claims that, and for each log a file and five seconds more. When room is short, it goes in this order:

1. Recordings that fit, and of those the one that began first. One that is submitted again to keep more counts from then.
2. Other recordings, failed ones among them, and the repair of a last copy.
3. Other repairs, guests, replays and imports.

A run moves off a disk whose room is claimed, or else waits. A repair begins only if the whole copy fits, and gives its room back if that ceases to be so.
Saved rounds and finished copies are never given back, so a recording gets only what is left when you submit it.

On ten machines or fewer, each has a shard of every feed. If two of them are away, old input is rebuilt as three whole copies, beside
the shards that are left. Leave room for that, or have a machine to spare. Among five or more, input that was logged on fewer than five takes four times its size.
While only three or four are up, new input is logged as whole copies, which takes at least twice the room on each. If more are away than [a submission allows for](../../docs/sizing.md#who-gets-the-room), and `--retain` does not fit so, the feed waits for them, or for a shorter retention.

What a feed leaves free:

Some room is kept for checkpoints, with `--retain` for outputs, and [for other recordings that fit](../../docs/sizing.md#who-gets-the-room). While no machine coordinates, a run may use its share of the rest, which is half if no other run is open.

When a rack is away, or full:

Its shards and copies are rebuilt in the others, which may then hold more than the table says, but never so much that one of them could not be lost.
Where ten shards have to fit three racks, some are therefore kept twice. When the rack is back, or another joins, they are spread out again.
If only one rack has room, repairs and seals wait for a second, and status says that redundancy is lacking.
