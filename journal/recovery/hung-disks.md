# A hung disk is a machine that is down, unless all disks are slow

The checker made one machine's `fdatasync` never return (`hung_disk`, seed 483781). Its agent went on reporting, so nothing
was routed round: two feeds and both outputs stood for the whole 30 s, and status listed no problem. We had handled a sync
that fails and a disk that is full, but nothing timed an operation that was still under way. The simulator had no such fault.

## What to do with the machine

- **Report it as full.** Its logs would move. But a machine with a full disk keeps its nodes, is still asked for reads, and
  is waited for while it reads its own files, all of which a hung disk may never finish. Not built.
- **Drain it.** It would stay a witness for seals, which is worth something, but has the same waits. Not built.
- **Let its agent fall silent, or exit.** The least code. But an agent cannot know that every other disk is as slow as its
  own, so under overload all would go at once, and status could not say why. Not built.
- **Have the coordinator set it aside,** as it does one end of a [rift](rifts-and-minorities.md). Chosen. The agent reports one
  number, the age of the oldest operation that a disk thread has in hand. Time in our own queues is left out, since that
  grows with load. The machine is then down like any other, and up again once that operation ends.

Nothing changed in the logs, the seal or the checkpoints. A write that lands an hour late lands in a fenced epoch, as that of a
paused machine does.

## When

The danger is a slow disk taken for a hung one. In the simulator, we made all five machines' disks slow, for two minutes at a
time, under a graph at 1,000 rounds/s. A write there is two steps or more. Rewinds are counted from the start.

| rule | a step of 1.5 to 4.5 s: rewinds, rounds saved | then of 4 to 12 s |
|---|---|---|
| set aside after 5 s | 38, 111,833 | 48, 1,076 |
| and double a disk's patience each time that it answers after all | 5, 112,934 | 13, 105,306 |
| and wait a minute if others are slow too, or for ever if most are (chosen) | 0, 114,633 | 0, 103,143 |

So a plain timeout all but stops a cluster that would have crept on. The doubling is still needed for a disk that is slow
alone: ten stalls of 8 s cost 20 rewinds without it, and 2 with it.

With real processes, on a host with a load of over 100:

- The eight hangs of four `hung_disk` runs each stopped output for 5.1 to 5.5 s. Once, output stopped for another 2.6 s just
  after the cure; we did not keep that record, and do not know why.
- A hang of 20 s, whose sync then returned, and after it a power cut of every machine: every promise held.
- Syncs of 3, 6, 7 and 9 s on the four machines at once, for 24 s: no machine was set aside, and no rewind.
- 512 feeds flat out on 8 machines that share one disk: no rewind, though the run was only 1,500 rounds.

The hunt now hangs a disk's writes, or its reads too, for up to 10 s or for good.

## What it leaves

The 5 s are a guess at what a sound disk never takes; we measured no real drive. Two disks that hang together in a cluster of
under 20 cost a minute. A disk that takes 4 s over every sync slows its logs for good, and only an alert says so. And a machine
that is set aside is no witness, so a feed whose other holder has restarted waits for it.
