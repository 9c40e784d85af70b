# Rewinding with three states of 200 MB

**The problem.** Each failure cost seconds of output, and the aim is under one. `bench/large_state.py` runs a chain of three such nodes on
four machines of one host, at 20,000 rounds/s. It watches the last node's round, and so splits each pause into restoring and replaying.

## Where the time went

| part | cost | why |
|---|---|---|
| replaying | 0.1 to 0.9 s | The checkpoint was up to 3 s old. The next cut was named only once the last was on two disks, and then a second ahead. A slower disk made it older without limit. |
| fetching the snapshot | 0.4 s | The node went to the idlest machine, and not to one that had it. A machine that returned fetched three cuts at once. |
| a new process | 0.1 s to copy the snapshot into shared memory, 0.1 s to make the stage, 0.08 s to restore it | One after another. |
| noticing a lost machine | about 0.5 s | The failure detector's patience. |

Survivors were never the trouble: they had their snapshots in memory, and took 60 ms.

## The options

`experiments/checkpoints/restore.cpp` times the copies alone. These are medians of five, in ms, on a host at a load of 9:

| | small pages | huge pages |
|---|---|---|
| making a state | 99 | 24 |
| restoring by `memcpy` | 77 | 44 |
| the same, mapped ahead | 74 | 38 |
| by `pread` | 84 | 48 |
| only the pages that differ, a third of them | 58 | 54 |

| option | verdict |
|---|---|
| **A cut counts once it is in two memories**, and only some are saved. | Chosen, for every graph. A replay no longer depends on a disk, and the disks take a quarter of the old limit. It costs memory and network. |
| **Restore a node where its snapshot is**, if a core is free there. Send the snapshot home before the node. | Chosen. |
| **Huge pages**, and making the stage while the snapshot is on its way. | Chosen. |
| Restore only the pages that differ. | No gain beside huge pages. |
| A standby process for each large node. | Not built. It would save making the stage, now under 0.1 s, for another 200 MB. |
| Survivors keep a forked copy. | Not built. They already wait for the failed node. |
| Incremental snapshots. | Not built, and the next thing to try. This stage changes 80 MB a second, so they could be five times as frequent. But a snapshot would no longer stand alone. |

## The result

Three runs of each commit, alternately, on an idle 32-core AMD EPYC with one disk. Every byte was right. Pauses in the output, in ms:

| | 6dc9a1f | e10b4b7 |
|---|---|---|
| a node is killed | 489, 786, 824 | 300, 385, 605 |
| a machine is killed | 1,936, 1,915, 1,474 | 1,520, 1,733, 1,665 |
| it returns | 1,049, 932, 877 | 450, 509, 486 |
| a machine freezes | 1,838, 2,021, 2,073 | 1,575, 1,539, 1,463 |
| it restarts | 1,066, 1,062, 1,133 | 1,014, 864, 605 |
| the longest with no fault | 137, 266, 331 | 53, 45, 40 |
| most memory in an agent, in MB | 1,134 to 1,181 | 1,912 to 1,982 |

**Losing a machine still misses the aim.** Restoring fell from 1.0 to 1.6 s to 0.8 s, of which about 0.5 s is noticing. But the replay takes 0.5 to 0.7 s,
no better than before. A copy to the second machine takes about 0.5 s, because one thread of each agent checksums and moves it all, and the machines
then rest as long again. After the freeze, which follows soon on a return, the checkpoint was 2.4 s old in all three runs; that was not traced.
A graph with less speed to spare replays for longer still.

## Wrong guesses

I measured the rest in rounds at first. A cut that was taken during a replay then seemed to have taken seconds, and the next came late.
I also expected page faults to dominate the copy between machines. They were 8% of the sender's time, against 35% in the kernel's sending and 23% in checksums.
