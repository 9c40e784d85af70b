# One policy: take no more than the fault calls for

## The problem

On [150 real machines](../frames/deep-links-on-real-machines.md), asked for 12,000 rounds/s through a killed node and a freeze of 3 s, the run saved 10,329. Two faults made six recoveries.
Two machines lost their nodes for a slow disk, and a feed was drawn back to its sender as soon as that machine woke. [Every symptom had one remedy](stragglers.md), and its patience was a constant.

## What was built

| rule | why |
|---|---|
| A machine is charged with the time that the run loses while it stands out, and is accused once that is half of what its links hide. | A fixed 2 s was too long for a machine at a tenth of its speed, and too short for one at 0.85. |
| A run that is 3% too slow over 3 s is losing time too. | Above 0.88 it counted as on schedule, and fell behind for ever. |
| A slow disk leaves the logs that it follows, by successors. Only if it still lags do its heads move. It keeps its nodes. | Nine tenths of what it writes are others' shards. A head that moves sends its feed across the network twice more. |
| A follower that is dead, or has been cut off as a laggard, is replaced by a [successor](sealing-without-a-pause.md), if a quorum is left and is committing. | A seal stopped about 14 logs for each failure. An idle or stuck log is still sealed, since there a successor gains nothing, or might never take over. |
| No node moves for slowness in the first four patiences of a recovery, or unless a better machine is known. | A cell that catches up is as busy as it can be. |
| One that was slow counts as half a machine for ten minutes after its rest. | It came back empty, and so was the first choice for the next orphans. |
| The plan lists the nodes that a fault has displaced. They go home only if the run stays behind, and home has no lodgers. Senders do not draw them. | That list was in the coordinator's memory, so its successor sent all of them home at once. |
| A machine whose node is 0.4 of a bound behind its siblings, and clearly slower than they have been, gives its feed to a spare that has none (`coordinator/nodes/laggards`). | Flat out on 75 real machines, one filter bank sat a whole link behind for the whole run, beside eleven spares. The queues named nobody, and the rate had not fallen to 0.4. |

The rules that take a machine for down now share one list of verdicts (`coordinator/health/roll`). They are still separate rules, with their own patience for a hung disk and for a cut pair.
The prober dials afresh only where something else has dialled, so among more than ten machines only the coordinator is dialled while nothing fails. It was one peer every 4 s for each machine.

## Figures

The changes were not measured apart, except where one is named.

| where | what |
|---|---|
| 64 antennas on 75 real machines at 11,000 rounds/s, ten faults, before the laggards | The output's gap was 0.04 to 0.16 s for each single fault, 0.85 s for the output's machine and 1.87 s for a rack. No sound machine was set aside, and a slow disk moved no node. |
| the same, longest wait for an acknowledgement | 2.57 s frozen, 2.09 without power, 2.20 cut off, 3.27 at 400 Mbit/s and 4.1 for the rack. **The aim was 1.5.** |
| the simulator, 12 machines with no schedule, one card capped | Without the laggards' rule the run stayed at 0.17 and 0.48 of its rate, for two caps. With it the feed moves within 6 s, and the rate is whole. |
| `array_bench`, 512 on 600 at 50 rounds/s, a machine failing every 5 s for 21 s | Four recoveries, and a fifth failure just begun. The output made 0.979 of its rounds, with a longest gap of 80 ms. |
| the same with no fault, `perf` of the coordinator's calls for 4 s, on a busy host, without sockets | 0.34 of a core, and 0.30 once a sound tail needed no survey and directives no pass over all feeds. Each is one run of about 250 samples. Reports take 0.13 of that. |
| worked out for 2,048 on 2,400 | Reports stay at 4,000 a second, and steps come a quarter as often for four times the work, so it is about the same. But a report period is then 0.6 s, and each step of a failover waits for reports. |
| 38 agents on one busy host, each drained and restarted under live packets | No sample flagged, and a longest gap of 0.12 s. |
| the simulator, with false suspicions | It caught a zombie that keeps its nodes at seed 7, a suspect that is never taken back at 38, and a successor without a quorum at 1. |

## What went wrong

- **A slow machine held the graph back after it had gone.** Its last beacon lay in its peers' rings, where nothing ages, until the new cell had caught up; and that cell's clock obeyed it too.
  In the simulator the output stayed at 170 rounds/s of 500 for 10 s after the move. A new trunk now clears it.
- **On deep links no card was ever slow.** The sign needed a round trip that filled a quarter of a link, which is a second or more. A mean of 50 ms now counts as well.
- **A machine that kept a share of its nodes was never judged again,** since each generation forgot what was usual, and learnt it only while on schedule.
- **A laggard's sender took the blame.** A card that is too slow starves its own feed, which looks like a slow antenna. That excuse now needs short round trips too.
- **A new coordinator forgot how late the feeds were,** so the output ran 2.4 s ahead and drained the links. Nodes now keep the last figure until there is a new one.
- **A sound coordinator was presumed dead after an outage of etcd,** since it lacked the map that the agents reported under. A change to the prober's timing brought that out.

## Left

- A silent head keeps its feed for up to 1 s. Less would move feeds for stumbles of 0.7 s, which cloud machines have. In the frozen case the log reopened 40 ms after the verdict, and the first acknowledgement came 0.96 s later.
  On one host the whole gap is 1.17 s. A lost SYN would fit, but that is a guess.
- The machine at 400 Mbit/s was taken for dead, by its stuck reports, before it was found slow. So it came back with nothing held against it.
- A machine that takes in orphans goes back too, since it has one cell.
