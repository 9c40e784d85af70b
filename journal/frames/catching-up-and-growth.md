# Catching up, and a machine's cost among many

[Two figures on one host](one-host-after-the-crew.md) looked like faults of the code. One was. Runs on a host that was never idle found neither cause, and an idle one of 32 EPYC cores told more.

## A frozen node back on schedule

To be back within 3 s takes 38,000 rounds/s. With three copies of two feeds and two outputs, that is about 1.4 GB/s on the one disk, [which writes about 1](live-tier.md).

| disks | build | thousands of rounds/s while catching up | held back by |
|---|---|---|---|
| the real one, which others were using | 6e3b8f30 | 8 to 18; another run was on schedule only after 14.4 s | an output that was not saved fast enough |
| in memory | 6e3b8f30 | 29; 30 | nodes that waited for a core |
| in memory, in turn with those | 66fdb0d | 27; 16 | the same |

We suspected the crew, since it adds a hop to a feed's ring of 256 frames. But 66fdb0d has none, and was no faster.
The profile is flat, and is all work on bytes: the cipher 14%, the sockets' copies 10%, the stages 9%, and the page cache's copy 7%.

**It was the crew after all, but the relay's.** The idle host caught up at 28,000 to 29,400 rounds/s on its disk or in memory, elastic or greedy, so the disk was a wrong guess too. Its busiest threads were crews.
A link of 64 frames goes at 64 rounds for each round trip. A relay that catches up passes two thirds of a core and calls its crew, which adds wake-ups to every trip. On a crowded host it never gets that much of a core, which is why we had seen nothing.

| one run each, with the switches of `experiments/links/round-trips.patch` | thousands of rounds/s |
|---|---|
| as it was | 31 |
| **no crew for the relay** | **39** |
| nor for the agent | 39 |
| none for the relay, which polls for 300 µs before it sleeps | 41 |
| and the nodes do too | 38 |
| none for the relay, and messages of 64 KB that go at once | 40 |
| none, and turns of 16 rounds | 41 |
| none, and short time slices though there are 1.7 nodes a core | 41 |
| all but the nodes' polling and the agent's | 43 |

A relay now has a crew only if its links hold 4 MiB or more; these hold about 1.5. That limit was reasoned, and not measured. The other switches gain a twentieth or less each, which single runs cannot tell from noise.

**The aim of 3 s is not yet shown.** On its disk, while other tenants took time from that host, the run was back after 3.1 and 5.5 s, and in turn with those, with short time slices, after 4.1 and 2.8.
39,000 leaves almost no margin. What is left is the round trip itself: six wake-ups, and five passes over 256 KB, on relays that each serve up to six links.

## A machine's CPU among 47 and among 12

It had been 1.94 times as much, with the host nearly idle for the 12 and nearly full for the 47. Here other work made it about as busy for both. Each is one run at 2,500 rounds/s, with `perf` on twelve of the machines.

| machines | the host was busy | ms of CPU a second | samples: agent | filter bank | relay | disk | engine |
|---|---|---|---|---|---|---|---|
| 12 | 66% | 240 | 3,769 | 1,200 | 802 | 254 | 42 |
| 47 | 78% | 236 | 3,104 | 993 | 1,036 | 453 | 81 |

So the 1.94 probably came from cores that slow each other. The relay, the disk threads and the engine did take more, but by 8% of the whole together.

On the idle host, in one run with nothing changed for it, the ratio was **1.18,** and that of the fixed cost 0.99. The 47 kept it only 54% busy. These are ms of CPU a second, for each machine:

| machines | rounds/s | all | agent | disk | relay | filter bank | source | packets a second |
|---|---|---|---|---|---|---|---|---|
| 12 | 500 | 219 | 100 | 39 | 18 | 17 | 26 | 1,352 |
| 47 | 500 | 228 | 109 | 38 | 21 | 20 | 26 | 1,406 |
| 12 | 2,500 | 293 | 125 | 48 | 35 | 37 | 27 | 1,514 |
| 47 | 2,500 | 346 | 146 | 51 | 54 | 50 | 29 | 1,593 |

The relay has four times the trunks, and woke 1.4 times as often. The agent woke less often, and still took a sixth more. The two earlier runs that missed were on hosts of the same kind, so this figure depends on their other tenants too.
On the same host a corner turn sent 1,499 packets a second from each of 16 machines, and 1,660 from each of 64. Thirty uneven hops stalled in 0.6% of ticks, were centred in 94% of samples, and made 0.98 of the greedy rate.
