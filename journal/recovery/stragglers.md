# Stragglers: look where the frames pile up

On 16 real machines at 15,000 rounds/s, one disk capped at 40 MiB/s held the array to 2,500, and one network card at 400 Mbit/s held it to 4,000, for as long as the caps
lasted. We had a timeout for silence, one for a hung disk, and one for a log's slow member, and each was blind to the rest. The last did harm: it took a machine's
logs away and left its nodes, which then had to fetch their feed over the network ([19,000 rounds/s became 9,000](../frames/following-the-bottleneck.md#6-a-slow-machine-that-keeps-its-nodes)).

## What to look at

- **Follow who waits for whom.** Not built. Status tried that (`src/coordinator/status/holdback.hpp`): when a graph is held back nearly every node is waiting, and each report is of another moment.
- **A timeout for each resource.** Not built. A disk that takes 50 ms is harmless at 400 rounds/s and ruinous at 20,000, so no figure is right for both.
- **How much of a buffer each peer has used up.** Chosen. Work queues in front of whatever is slow, and there are only three such places: the wire, a head's backlog for a
  member, and the rings of a node that could run. A quarter of a buffer means the same at any rate.

Queues say who is the worst, but not by how much: a machine that is 20% too slow fills its buffer just as one that is ten times too slow does. And flat out, one always is.
So a verdict needs three things together: the machine stands out, the run suffers (`coordinator/nodes/pace`), and that lasts for 0.4 s.

A trunk times its round trip with stamps in its own messages, since a ping on another connection would not queue behind the frames. On 16 real machines at 9,500 rounds/s:

| | its mean round trip, ms | the others' median | the rate |
|---|---|---|---|
| the worst machine, with no fault | 7 to 9 | 4.2 to 5.3 | 9,500 |
| 30 ms of delay | 35 to 39 | 5 to 6 | 9,500 |
| 5% loss | 9 to 22 | 5 | 9,500, with acknowledgements up to 0.8 s late |
| busy loops on all its cores | 11 to 16 | 6 to 7.5 | 9,500 |
| 400 Mbit/s | 123 after 0.3 s, then 220 to 700 | 3 to 5 | 400 to 5,000 |

So five times the others is well clear of health, and of these only the cap does the graph any harm at a bound of 4,096. Loss hurts the machine's own antenna, whose shards wait
out TCP's timeouts, and the graph cannot see that. So heads also report how long their feeds wait for a quorum.

## What to do with it

A straggler that still answers could be drained, and so go on serving what it holds. But every seal and rewind would then wait for its reports, through the very queue that convicted it.
We count it as down, which is the best-tested path that we have. That gives up redundancy for speed, hence the limit of two, and the pardon for all when a failover is stuck.

## Silence

Half a second was too long for a gap of a quarter. We could not simply shorten it, since one lost packet holds a report up for 200 ms. But that does not happen to all of a machine's trunks
at once. So trunks say something every 25 ms, and a machine that all its peers miss is set aside after 115 ms. On a starved host that grows to twice the latest that the other machines' reports have been.

## Coming back

To move nodes home costs a rewind. We thought of a planned handover at a cut, but that too stops the graph while the snapshots travel. So a run that keeps its schedule moves nothing, and the nodes go home at the next
rewind that happens anyway. The price showed on real machines: a run that falls a second behind for any reason sends them home then, which is the worst moment.

We did not build recovery that is confined to the failed machine. A rewind itself takes about 50 ms in the simulator; on real machines the time goes into reopening and rereading the lost machine's feed, which that would need too.

## What failed

- **The sick machine was the coordinator.** With its card capped it wrote off two sound machines, and output stopped for 3.4 s. Peers now vouch for a machine whose reports are stuck, too.
- **Every rewind stopped every agent for 100 ms,** waiting for huge pages that only a crowded machine needs. We had never seen it on one host, where they come at once.
- **Among 64 cloud machines, one stands still for a tenth of a second about once a minute.** Each time cost a rewind of five times that, or more. The wait is now 4 ms for each machine, if that is longer.
  Five minutes without faults then still had nine rewinds; the first machines to go were slow to reach, or behind in their logs. We do not know whether the run would have done better to ride those spells out. Trying that is the next step.
- **A stutterer excused itself.** Its own late reports counted as the noise by which it was judged. The independent check found that.
- **Overload fed on itself.** Asked for more than it could do, a cluster slowed at each rewind, that counted as new trouble, and four machines were set aside in turn. Quick verdicts are now
  only for a run that was on schedule just before, or that slowed with no rewind to explain it.
- **The machine that took a lost one's feed became the next straggler,** and held 10,500 rounds/s to 8,000. It now gives up its shards of other feeds as their logs reopen.
- **A starved host has stragglers all the time.** At a load of 200 the kernel starves its agents in turn, each for long enough to stand out, and five fault tests failed because a sound machine
  stayed aside for minutes. Agents now report their own stalls; if most have them nobody is convicted, and after 5 s all are pardoned. A rest also used to begin again with each new coordinator.
- **A seal threw away the head's memory,** so after any failure ten feeds were replayed from shards, at twice the traffic. That overloaded two more machines, which were set aside in
  their turn; and then there was no room for the one that was really sick. The memory now outlives the epoch, a backlog counts only if it is three times the others', and an old
  sentence makes way for a new one.

## Waiting for room is no slowness

The test of full disks once saw a sound machine set aside for its network, 1.5 s after all disks had room again. Every head's commits had waited for 1.4 s, which the average remembers.
Two of three feeds then moved to a head with no such memory, and the third's stood out. Now a head's waits are forgotten while any disk of its logs is full, or was just now.
