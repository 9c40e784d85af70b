# Background work gets what is left over

**The problem.** Repair had two jobs at a time, the scrub gave way to a long write queue, freeing room had a pace of its own, and readers had
no limit. None of them looked at what it did to the observation. In `bench/background.py`, deleting an old run could raise a live feed's
median wait for an acknowledgement from 6 ms to 65.

## The options

| option | why not, or why |
|---|---|
| A fixed rate. | Wrong on every disk but one, and it wastes the day, when nothing is observed. |
| The kernel's I/O priorities. | Not built. They do nothing for the network, the agent's loop, or a disk with no scheduler. |
| Back off above a fixed latency. | A slow disk or a silent antenna would hold repair back for ever. |
| **Back off when the live runs do worse than they do with the background idle.** | Chosen. It is the idea of LEDBAT, the congestion control for background transfers. |

Each machine has one token bucket (`core/throttle`). Five times a second it looks at the latency of its live logs, and at the share of the scheduled rate
that its nodes are missing. If either has grown, the rate is halved; otherwise it rises by a quarter. Whenever the background is all but idle, what is seen
becomes the usual. Nobody waits more than a second for a turn. A repair is charged at both ends. A read is exempt if a run or a seal waits for it, or if it
is near the end of a live log. Freeing room always keeps up with writing, or the disk would fill.

## The result

Three runs of each commit, alternately, on an idle 32-core AMD EPYC, with five machines on its one disk. A live feed sends 20,000 frames of 4 KB a second.
Its waits for acknowledgement are in ms, over spells of 3 s:

| beside | commit | median | 99th percentile | background, MB/s |
|---|---|---|---|---|
| nothing | 6dc9a1f | 6, 6, 7 | 9, 10, 13 | |
| | e10b4b7 | 6, 6, 6 | 10, 11, 10 | |
| four readers | 6dc9a1f | 8, 9, 9 | 15, 18, 20 | 2,189; 1,354; 1,945 |
| | e10b4b7 | 7, 6, 6 | 279, 12, 11 | 14; 220; 222 |
| a repair | 6dc9a1f | 8, 12, 7 | 163, 196, 17 | 565; 318; 693 |
| | e10b4b7 | 6, 8, 6 | 12, 134, 12 | 226; 48; 238 |
| a deletion | 6dc9a1f | 41, 65, 7 | 215, 198, 48 | 532; 390; 557 |
| | e10b4b7 | 6, 7, 9 | 10, 214, 158 | 540; 322; 432 |

The medians are now close to those of a quiet cluster. The tail is not cured: four spells of nine had a stall of 130 to 280 ms, against five with over 45 ms before.
One came with the background at 14 MB/s, so some may be the disk's own. Deletion is hardly slowed, because live writes pay for as much freeing again, whatever
is being freed. Readers pay most, since a spell of 3 s ends while the rate is still rising.

## What failed

Those figures had a least rate of 4 MiB/s, and a first rate of 32. On a host at a load of 176, the checker then ran out of patience for a repair. Latency
that jumps about for other reasons keeps the rate near its least, and the repairer was also charged too much for whole frames. The rates are now 16 and 64 MiB/s.
The benchmark has not been run since.
