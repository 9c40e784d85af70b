# Balancing on real machines

## The question

One host can replay a trace of uneven networks, but the trace was taken from outside, and the gauges then have an easy task: the cap is a clean queue.
On cloud machines the network is a tunnel on the machine's own cores. Do the gauges see what such a machine can carry, and does the controller then raise the rate?
And does the rate hold when links rest low? 75 machines is the smallest size at which the slowest of them is reliably several times slower than the median.

## Every run

Two clusters of 75 machines of 4 cores, in ten racks, with 64 antennas. Flat out, 25 s counted after 15 s; the bare program's count 14 s, with a window of 60,000.
Both clusters were more even than the one of the trace: eight tenths of the machines moved 2.1 to 2.9 Gbit/s each way, and the worst 1.0 to 1.8. Antennas move with their heads, unless a row says otherwise.

| cluster | build | rounds/s | rewinds |
|---|---|---|---|
| 1 | bare | 30,051; 24,568 | |
| 1 | 0327ea23 | 17,241; 20,120 | 5; 5 |
| 1 | placed by measured speeds | 25,941; 23,319 | 0; 0 |
| 1 | the same, fixed senders | 21,842 | 0 |
| 2 | bare | 26,191; 21,680; 24,407; 25,927; 25,289 | |
| 2 | 0327ea23 | 20,124; 15,483; 20,026; 22,067; 17,078 | 1; 6; 2; 1; 0 |
| 2 | 0327ea23, fixed senders | 7,852 | 2 |
| 2 | placed by measured speeds, samples packed, no rule for laggards | 22,516; 23,306; 24,577 | 0; 0; 0 |
| 2 | the same, fixed senders | 22,033 | 0 |
| 2 | 3f9b21ff, which has that rule | 25,181; 24,122; 20,428 | 0; 0; 0 |
| 2 | with [the controller](../recovery/load-follows-capacity.md) that moves nodes | 22,093; 18,989 | 1; 1 |

By medians 3f9b21ff makes 1.20 of 0327ea23, and 0.95 of the bare program. The aims were 2 and 1.2. With fixed senders the one pair gave 2.8 times.
[Another entry](earlier-figures.md#64-antennas-on-75-machines) has the runs on a schedule. One more of those was begun on a build with [2760](../bugs/2760-long-packed-messages-are-refused.md), and stopped unread.

## What they showed

- **The gauges see these machines.** The first placement left out two or three, mostly those that the bare program also ranked last, and no flat-out run moved a node afterwards.
- **The controller gained nothing here.** It moved two and four nodes, and both runs were slower than the ones that followed them. On machines this even there is little for it to find.
- **Much of 0327ea23's loss was the campaign's.** Its fixed senders stayed on machines that had been set aside. With antennas that move, it makes 20,000 and not 8,000.
- **A quarter fewer bytes bought no rate that we could see,** against our guess. Unpacked, a head sent 2.0 Gbit/s at 26,000 rounds/s; packed, 1.5 at 24,600. That is across two clusters, so it is weak evidence.
- **Low latency kept the schedule,** in one run of 25 s at each setting. It has not been through a fault on these machines, so it is not yet the default.

## Where the bottleneck is now

At the end of each packed run the feeds had logged all that the campaign allowed, and the slowest input node was about 50,000 rounds behind its own log. So the logs do not set the pace: the corner turn of the slowest few machines does.
Those showed limits of 1.5 to 1.8 Gbit/s inwards, where the bare program gets 2.5 from them. The difference is probably cores, which the network also needs:

| mean cores at 24,577 rounds/s, of 2.6 that are busy | |
|---|---|
| the tunnel's threads, and the kernel's workers | 1.36 |
| the agent's loop, and its crew | 0.38 |
| the relay | 0.16 |
| the disk's writers | 0.16 |
| the stages | 0.17 |

For a round, the first row is a fifth less than 0327ea23's, as the bytes and the packets are. It is still half of all, so fewer and fuller messages are the next thing to try.
Also, a machine's shards go ahead of its links even while its log is seconds ahead of its node.
