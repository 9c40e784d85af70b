# Catching up, and a machine's cost among many

[Two figures on one host](one-host-after-the-crew.md) looked like faults of the code. These runs found none, and nothing was changed. The host was never idle, so they compare, and do not say whether an aim is met.

## A frozen node back on schedule

To be back within 3 s takes 38,000 rounds/s. With three copies of two feeds and two outputs, that is about 1.4 GB/s on the one disk, [which writes about 1](live-tier.md).

| disks | build | thousands of rounds/s while catching up | held back by |
|---|---|---|---|
| the real one, which others were using | 6e3b8f30 | 8 to 18; another run was on schedule only after 14.4 s | an output that was not saved fast enough |
| in memory | 6e3b8f30 | 29; 30 | nodes that waited for a core |
| in memory, in turn with those | 66fdb0d | 27; 16 | the same |

We suspected the crew, since it adds a hop to a feed's ring of 256 frames. But 66fdb0d has none, and was no faster.
The profile is flat, and is all work on bytes: the cipher 14%, the sockets' copies 10%, the stages 9%, and the page cache's copy 7%.

## A machine's CPU among 47 and among 12

It had been 1.94 times as much, with the host nearly idle for the 12 and nearly full for the 47. Here other work made it about as busy for both. Each is one run at 2,500 rounds/s, with `perf` on twelve of the machines.

| machines | the host was busy | ms of CPU a second | samples: agent | filter bank | relay | disk | engine |
|---|---|---|---|---|---|---|---|
| 12 | 66% | 240 | 3,769 | 1,200 | 802 | 254 | 42 |
| 47 | 78% | 236 | 3,104 | 993 | 1,036 | 453 | 81 |

So the 1.94 probably came from cores that slow each other. The relay, the disk threads and the engine did take more, but by 8% of the whole together.
