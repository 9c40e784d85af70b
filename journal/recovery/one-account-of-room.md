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

## What it costs

On tight disks a repair waits, perhaps until the recording ends, and status says so. A recording with no end, or one that has failed, stops sooner by what the others claim.
Saved rounds and finished copies are never given back, so a recording that is submitted later gets only what is left. Recordings with no retention and no last round claim only seconds, and share the room as it comes.
