# Room for the next checkpoint is reserved

## The problem

A run with `--retain` frees room by trimming, and trims only up to a checkpoint that is on disk. Once the disks were full, that checkpoint had no room, and the run stood for good with input that it need not keep.
Three bugs showed it: another program filled the disk ([906](../bugs/906-no-room-set-aside-on-a-disk-filled-at-once.md)), the run's own outputs and records took whatever a trim freed ([911](../bugs/911-kept-checkpoints-take-the-next-ones-room.md)),
or the state was simply over the 2 MiB that were set aside ([968](../bugs/968-large-checkpoint-has-no-room-on-full-disks.md)). A correlator's engines have more state than that.

## What was tried

| design | outcome |
|---|---|
| 2 MiB, taken once under 1 GiB is free | Too little for a real graph, and too late for a fast writer. |
| Outputs crawl on full disks, and are trimmed past their checkpoint ([747](../bugs/747-output-takes-the-checkpoints-room.md)) | A race, which the checkpoint often lost. It also left output that no checkpoint led to. |
| Room for two checkpoints of each run, on any disk | Stopped runs that would have fitted ([905](../bugs/905-reserve-stops-a-run-that-fits.md)), and agents that shared a disk starved each other ([907](../bugs/907-agents-on-one-disk-starve-each-other.md)). |
| **Room for one, from the submission on, all or nothing** | Chosen. |

## The rule

Each machine asks its disk for the most that it may have to hold of one checkpoint (`agent/snapshots/checkpoint_room`). The figure comes from the graph, and is raised to what has been seen, since a stage need not declare its state.
The disk holds the sum of the requests in one preallocated file with no name (`linux/disk/reserve`). That is the one mark: feeds, outputs, records and repairs all find the disk full unless the file is whole.

- **Only a checkpoint for which trimming waits may use the room.** It lets the last one go, so the room becomes whole again. Any other would keep it, and the logs would wait for ever, as in [883](../bugs/883-checkpoint-takes-the-logs-last-room.md).
- **The first checkpoint lets none go,** so until then the request is double.
- **A request is granted whole or not at all, and must leave the logs half of the disk.** Part of a checkpoint's room gains nothing and costs the logs, which is what went wrong in 905 and 907.
- **A loan costs the logs nothing.** A checkpoint takes the reserve before the logs' last 8 MiB, and the reserve is then refilled only from room that is freed.
  Grants are made by each machine, so a checkpoint can begin in kept room and never be completed, because another machine was refused. At first such a checkpoint took all that was free, and the refill took the rest.
  `agents_on_one_disk_share_its_room.py retain` then stood for good with under 1 MiB of output left to write: once in a full test run, and for over 12 s in 20 of 24 runs with twelve at once on eight cores. With the rule, none of 36 did. A first version let the refill take the last room if that made the reserve whole, and still stood in 2 of 24.
  After [cuts at fixed rounds](cuts-at-fixed-rounds.md) the test stood again, in one of three full test runs: see [below](#agents-that-share-a-disk).
  Giving the checkpoint up after a while would also have ended the wait, but needs a timer, and begins again with the next cut.
- **The file grows by 2 MiB at a time, beside the writers,** so that a large request does not pass for a hung disk, and agents on one disk see each other.

This deleted both special cases of 747, the threshold of 1 GiB, and the rule for checkpoints of under 2 MiB.

## Agents that share a disk

Each agent kept the logs' margin of 8 MiB by looking at the free room, and six of them looked at the same disk. Sampling it every 2 ms showed the margin at nothing for moments. There were three races.

- Agents that each saw room for a piece of 4 MiB all wrote one, found the margin gone, and removed it. That was harmless by itself.
- But a lender *remembered* the least that it had seen free, as what the logs had left. After one such moment its margin was nothing for good, and its refill took all that the others gave back.
- A lender freed 6 MiB and then wrote 4. A neighbour took that room in between, and the write came out of the margin.

The rule now has three parts.

1. **No look is remembered.** The margin is granted with the request, and only the agent's own logs use it up.
2. **The margin is paid for.** The reserve holds as much besides. On a disk of its own the logs take that much of what the last checkpoint frees, and the next still fits.
3. **Room moves in steps of 64 KiB, each after a fresh look:** into a checkpoint's file, into the reserve, and from the one to the other. Where there is plenty, a step is a 64th of it, so a roomy disk makes no more calls than before.

Why that cannot stop the logs: an agent takes a step only after it has seen the margin free beyond it. What it saw is wrong by at most one step for each other agent, and the error does not add up, since each look is against the same mark.
So with n agents, checkpoints and reserves leave 8 MiB less n steps, less what logs, records and plans have written there. A lender's own logs may write its margin however short its reserve is.
Snapshots of under 2 MiB for a machine are the exception: with no reserve left they may take the last room, since a run that was granted none could otherwise never trim.

`reserve_test.cpp` runs six agents in an order drawn from a seed, with a switch after any look. Of 24 seeds, the old code left the logs under 7 MiB in 20, and nothing in 5. The new leaves 7 or more in all.
The script itself did not stand in 30 runs of the old build, up to 14 at once on five cores. With the margin taken for a second from outside, the old build stood for good in the one run of three that had made a loan, and the new went on in three of three.

| also considered | why not |
|---|---|
| A lock for each file system | An agent that is frozen would hold it. |
| The coordinator gives the checkpoint up, and its files go | That would give the logs all of the room, and not just a margin. But a new coordinator cannot tell such files from the last copies of a checkpoint behind which input was trimmed. |
| Lend only once the logs have no room at all | It needs no margin. But a run that lives near a full disk would stop at every checkpoint. |
| Each agent holds a margin of its own | 48 MiB for six, and the disk's free room would be nothing as a rule, which other programs feel. |

## A guest beside one tight disk

A guest's logs wait for room on each of their members, and only a member that was quite full was replaced. So one disk of six, with little more than the recording needs, stopped a guest for good.
To a guest such a disk now counts as full, if two others have room, until it has gained two files' worth. Letting the guest fill it, as a feed does, would have taken the recording's room.

## What it costs

A disk is full sooner, by up to four times the snapshots of one machine for each run, and by up to 8 MiB. A run whose checkpoint was over a quarter of its disks got no room, until [1215](../bugs/1215-large-state-stands-on-full-disks.md).
A file system without `O_TMPFILE` and `fallocate` keeps only the agent's own writes out. The tests are `tests/unit/linux/reserve_test.cpp` and those of `tests/system/disks`, on small real file systems.

## The test that filled its own disks

`full_disks_test` failed on a loaded host, and we suspected the reserve. Six copies on four cores all failed. In three, disks that no fault had touched had no room left: the feeds keep to the wall clock, nothing is trimmed, and 768 MB hold 78 s of them.
A disk of that scenario now grows by 256 MB when it has less than that and no fault is filling it. On a quick host that never happens.

Two of three copies then held for 138 and 146 s, at a load of 280. The third did not get its copies back in time, as two of the first six had not. Its agents were starved for long enough to be taken for dead, and it rewound 11 times.
