# Four faults on real machines

## The question

The whole array was to run for three minutes at 0.8 of its best rate, through a node frozen for 3 s, a killed node, a lost machine and a lost rack, and then be audited.
A frozen or killed node makes every writer hold or send again its history, over networks that are 80% full. One host cannot say what that costs, since its network is memory.
What is left of the budget for machines is 106 core-hours, and merely to start 499 takes 230. So it is asked of 64 antennas on 75.

## The first run

cd10a6c3 made 20,262 rounds/s flat out, so 16,200 were asked for. The hosts took a median 0.44 of each machine's 4 cores, and up to 2.6 for seconds at a time, from other machines every few seconds.
The run saved 16,186 a second and ended 0.71 s behind, and the audit of its last 40,000 rounds was identical. The frozen node did not show at the reader. But **it fell 16 s behind before any machine had been struck,** and stood for 3.8 s.

The balancer had just moved 17 nodes, and we had blamed it for the same thing before. We were about to make its price grow with the nodes that move. The nodes' rounds, second by second, showed something else:

| s | |
|---|---|
| 38 | One machine's disk stalls by itself. Its feed gets another head, and the feed's node stays, since that costs no rewind. |
| 40 to 49 | That node reads 11,000 rounds/s from the new head, which is otherwise idle. It asks for 1 MiB, and waits for the answer before it asks again. |
| 50 | The balancer moves a feed and an engine to the new head's machine, which has no node and so looks idle. |
| 51 to 66 | That machine's network is full, an answer takes 0.1 s, and the node reads **2,300 rounds/s.** The other 192 nodes wait for it. Its own machine is nine tenths idle. |
| 68 | The head goes back. The node now decodes from the shards, 16 MiB at a time, and makes **55,000.** |

A second feed did the same from 50 s to 79 s, at 10,000 to 17,000. So a head that left its node could not keep the schedule even when all else was well ([3100](../bugs/3100-node-away-from-its-head-falls-behind.md)).

| option | |
|---|---|
| Move the node with its head. | Every stalled disk would cost two rewinds. |
| Ask the head for four batches at once. | Four times 2,300 is still too few, and the head sends the whole feed unpacked, beside its shards. |
| **A node that is 4 MiB behind another machine's head asks the shards first.** | Chosen. That path exists, and had just shown 55,000. It spreads the sending over eight machines, and sends packed bytes. The head is still asked if too few shards answer. |

Guests still ask the head, since their reading of shards gives way to live runs. And the balancer now counts a head that has no node.

## What else it showed

- **Two sound machines were called down,** for 0.2 and 1.2 s. One had lost 2.6 of its 4 cores, and it and a peer each took the other for cut off.
- **No node moves for 45 s after a machine is lost,** and so a head that had lost half its cores stayed, and kept the run 1 to 4 s behind for over a minute.
- While the graph caught up, that head's feed fell from 0.8 to 4.8 s behind. Live shards do not go before links that catch up.

## The gauge did not see a starved machine

That head's machine had 1.2 cores busy and 2.3 stolen for 100 s, and status gave it a third to spare. The gauge took the limit to be the cores less those stolen: 1.7. But a host steals only from a core that has work,
and would take the same share of the idle ones, so the limit was 1.4. We tried both rules on the run's own record, a feed and three seconds at a time:

| the cores count as full if | of the 98 in which the feed stayed over 0.8 s late | of the other 9,026 |
|---|---|---|
| busy is 0.8 of what is not stolen | 11% | 0.4% |
| **busy and stolen together are 0.8 of all** | **97%** | 4.8% |

So nearly every late feed was on a starved machine. The old rule also made an idle machine on a bad host look like a good place to move to.
The account then hid what was left. It capped a byte's price at what the machine's cores must have paid to reach its measured speed, and it used today's cores with a speed from before they were taken. It now uses all of them.
By hand, that prices the starved head at 62 µs a round and not 43, and it did just about make 16,200 a second.

We did not scale the cores' prices by what is measured, as the bytes' are. They were near enough: 120 µs against 100 to 110.

## The second cluster

Does a truer gauge help, or only add moves? No single host has neighbours that take its cores from one machine after another. Flat out, 24 s counted after 12, in this order:

| | rounds/s | rewinds | longest gap, s |
|---|---|---|---|
| the bare program | 19,550 | | 2.67 |
| the first two fixes (30b8ade0) | 21,351 | 2 | 1.71 |
| **and the gauge and the price** | **25,976** | 2 | 1.13 |
| 0327ea23 | 17,789 | 5 | 0.82 |
| **and the gauge and the price** | **26,112** | 4 | 0.73 |
| the first two fixes | 22,548 | 1 | 1.18 |
| the bare program | 22,701 | | 3.36 |
| 0327ea23 | 13,351 | 7 | 1.75 |
| the first two fixes | 23,211 | 2 | 0.52 |
| **and the gauge and the price** | **25,246** | 1 | 0.71 |
| 0327ea23 | 7,998 | 15 | 1.90 |
| the bare program | 12,832 | | 2.85 |

The gauge and the price gain 15% by their medians, and every run with them beat every run without. They were not measured apart, nor was the first fix by itself.
The median is 1.95 times 0327ea23's, where the aim was 2, and 1.33 times the bare program's, where it was 1.2. The last two rows came in a worse minute than the others, but neither is a median.

[Counted as before](where-the-time-goes.md#how-it-is-counted), the median run was:

| | 64 antennas on 75 |
|---|---|
| the job | 874,298 rounds in **36.8 s** |
| a machine's Gbit/s: the median; the worst | 2.8; 1.2 |
| the limit: pooled; with whole feeds | 14.5 s; about **23 s** |
| *half had finished; 90%; the last, in s* | |
| logs | 34.8; 35.6; 36.5 |
| filter banks | 34.8; 35.6; 36.4 |
| engines | 36.6; 36.6; 36.6 |
| the output | 36.8 |
| *of a machine's 4 cores* | |
| computing: filter bank and engine | 0.21 |
| sending: the tunnel and the kernel's workers; the relay | 1.17; 0.17 |
| the logs: coding, ciphers, sockets | 0.30 |
| writing to the disk, which has a request under way for | 0.08; 44% of the time |
| taken by the host: the median; the worst | 0.27; 2.30 |
| idle: the median; on the last machines | 1.48; 1.0 to 1.8 |
| filter banks waited for: room in a link; their feed; their clock; nothing | 31%; 22%; 18%; 30% |
| engines waited for: some filter bank; their clock; nothing | 59%; 22%; 18% |
| why the last were last | **Full networks,** and no longer stolen cores. The last five heads had lost at most 0.47 of a core, and their sockets were full for 66 to 80% of the time. The machines that lost two cores had only an engine. |

## The four faults again

At 0.8 of that median, 20,800 a second, which is more than real time. **It missed.**

| s | | s behind |
|---|---|---|
| 0 to 86 | A node is frozen for 3 s, and later an engine is killed, which is back in 0.44 s. Work is moved off starved machines six times. | 0.6 to 4.3 |
| 90 | A machine is lost. A sound one is called down for 0.7 s. | up to 6.3 |
| 125 | A rack of seven is lost. | 4.1 |
| 190 | The end. It saved 18,777 a second, the longest gap was 1.47 s, and the audit was identical. | **21.8** |

No node stood as in the first run. But 67 machines were left for 64 feeds, and at any moment 9 to 14 of them could get less than half their cores, so some feed was always on one. It then made 15,000 a second.
With whole feeds, 0.8 of what 75 machines make is more than 67 can, since what is lost is the choice of machines.
The balancer also moved no node from 90 s to 182 s, mostly because it waits 45 s after each loss, while one feed fell 12 s behind. That wait is for networks that only seem slow, and a starved machine could be let off it.
We did not do that: there were no machines left to try it on.
