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
| A machine whose node is 0.4 of a bound behind its siblings, and clearly slower than they have been, gives its feed to a spare that has none (`Laggards`, since [replaced](load-follows-capacity.md)). | Flat out on 75 real machines, one filter bank sat a whole link behind for the whole run, beside eleven spares. The queues named nobody, and the rate had not fallen to 0.4. |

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

## The rules in full

### A machine that is only slower

It keeps what it can carry. If its network or cores are full, and too slow for its share with a fifth to spare, its shards move first, which pauses nothing.
Nodes follow once the run has lost as much time as their move costs, and only to a machine that is clearly faster. The coordinator logs each such move.
No node moves for this in the 45 s after a machine with nodes is lost, and only the run that sends most is balanced.

Repair gets what live frames leave of nine tenths of each network, and a twenty-fifth while they are catching up. Only a last copy's repair is exempt.

### Stragglers

A machine's **patience** is half of what the links hide between it and the outputs, and at most 1 s. A stumble within that costs no move.

| status gives the reason | what was seen | it loses | look at |
|---|---|---|---|
| it fell silent | Neither its peers nor the coordinator heard it for its patience, or for 0.85 s if that is less. With shallow links that is about 0.1 s, and up to 0.5 s among many machines. Where deep links hide all but a few, such as an output's, those get 0.3 s at most. | everything | power, cables, swapping, a virtual machine's host |
| frames were slow to get to and from it | Its round trips were five times the others', and the run slowed. Or its feeds waited five times as long for their quorums. Or it was one end of a [slow path](#slow-paths). | everything | its network card, packet loss, other work on its cores |
| it fell behind in storing its share of the logs | It was 16 MiB behind the other members of a log, and was not gaining. | the logs that it follows, then those that it leads; never a node | its disk, and then its network |
| its nodes took much longer over their rounds than they used to | They had frames and room, and the run slowed. | some nodes, then everything | other work on its cores, overheating |

A backlog is no sickness. No machine is relieved while its full network carries most of its share. None is relieved for its network while three or more are full, nor after nodes have moved, until the run keeps its usual pace again or a minute has passed.

A slow machine is acted on after 0.4 s at the soonest, and only once the run has lost as much time as its patience. Its nodes move only if another machine is known to be better,
and not for four patiences after they went back, or while those of one machine in sixteen have.

The page shows the same, `status --json` has it as each machine's `straggler`, and the metric is `straggler_percent_kept`, which is 100 for a slow disk.

Only a machine that falls silent is **set aside**, and counts as down. One that loses everything for slowness is **relieved**: it stays up, so what it has stored still counts, and needs no repair.
Either way its nodes go back to a checkpoint on other machines, whose own nodes go on. The logs that it leads pause while they move, and those that it follows do not pause.

A disk that answers nothing for 5 s is set aside too, or for 20 s once it has been left out of the logs.

### When it comes back

It is tried again after 30 s, or after one second without a stutter if it had fallen silent. That rest doubles each time, up to 64 times.
It is at least four seconds if the silence was its network's, and its agent had not stood still. For ten more minutes, one that was slow is the last choice for other machines' work.
Restart its agent to have it tried at once. While no run is under way, none stays aside unless ten others are left.

To move nodes back would cost a second recovery. So while the run keeps to its schedule they stay where they are, even a feed whose sender is on that machine. They go home when they next have to go back anyway,
or if the run stays behind and they crowd their host, which behind deep links means two feeds on it. They do not if home was slow, or has taken in other nodes. `tidelock rebalance` moves them now. While away, their links to their host's nodes cost it as much CPU as links between machines. A node whose graph names its machine always goes back to it.

### When all are slow

Then no machine stands out, nothing is moved, and the run goes as fast as it can. Status says `overloaded`, `missing_capacity` is the share of the schedule that cannot be kept, and `held_back_by` names the
busiest part. Add machines, or lower the rate.

A machine's **headroom** is the unused share of its fullest resource, among those whose limits it has shown. Status names the least. `status --json` and the page have each machine's, and the metric is `headroom`.

Nothing is moved for slowness either while half of the agents have lately stood still for 40 ms, as they do when they share a starved host.

At most two machines are set aside or relieved at once, and one more for every fifty; among fewer than five, one. Two slow disks are left out of logs, and one more for every sixteen machines. All are taken back at once if a failover
cannot finish without them. Among five or more in service, three are left at work while a run takes input, since its feeds need them.

A run with `--rate max` always has a slowest machine, so there a machine loses its work only if the rate falls to under 0.4 of what it was, or by its [capacity](#a-machine-that-is-only-slower).

### Slow paths

A head measures the round trip to its sender, and how long frames wait for their quorum. While those come to 0.1 s, the feed is charged with the time that it loses against the schedule, or against 0.4 of the usual rate if there is none.
At 0.85 s one machine is relieved, provided that most feeds keep up, and that this one is not making the time up.

It is the end whose other round trips are long, or else the head. If that has not helped, it is the sender's machine.

A head is also compared with its own disk, so that a run with one feed or one output is covered. It is relieved if, for three seconds, frames that it has synced wait 0.3 s for their quorum while its log falls behind.
No member's disk or cores may explain that, nor members that are as slow to receive from each other, and no other head may be as slow. If the next head is as slow too, it stays.

A sender's rest begins only when its feed has stopped queueing. Nothing helps one whose network is too slow for its feed alone. Status then says that the run is held back by that feed.

### How soon a fault is noticed

| this | is noticed after |
|---|---|
| A machine accepts no new connections, as behind a stateful firewall. | About 7 s; among more than ten machines, from when one is first needed. Not before a graph is submitted. |
| A client is cut off from a log's head alone. | 4 or 5 s. It goes through another member. |
| A log's member is slow. | 16 MiB, and it is [left out](../../docs/sick-machines.md). If it cannot be, it holds the log up for 0.2 s at 64 MiB. A log needs all but one member, and both of two. |
| A disk stops answering. | 5 s, or 20 s if it is left out of logs. That doubles, up to a minute, if it recurs. It is a minute if other disks are slow too, and has no end if most are. |
| A stage [loops for ever](../../docs/sick-machines.md#a-node-that-never-finishes-its-round), or its process is stopped. | 6 s or more. It is restarted. |
