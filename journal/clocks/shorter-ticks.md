# Ticks that were too long for 20,000 rounds/s

## The problem

Thirty hops at bound 64 were held perfectly at 8,000 rounds/s, and not at 20,000: at 3023a05 the outside check gave 7.7% of ticks stalled and 84%
of samples centred, and on other days up to 44% stalled. Bare processes with the same law did far better on the same host.

The runtime was doing nothing in between. It was ticking too seldom. A rule let each core have 2,000 wake-ups a second, which with 31 nodes on 32 cores
made a tick 10 rounds long. The middle half of a link is only 16 frames each way, and both ends take their steps in it. The rule had been
[worked out, not searched for](when-clocks-coast.md), and nobody had counted the ticks.

## The options

Real processes on the quiet Xeon, 2 s each, one after another, with switches on 3023a05. Bytes were not checked. Greedy gave 20,927 rounds/s before these and 19,759 after.

| | ticks/s | rounds/s | stalled | centred |
|---|---|---|---|---|
| as it was | 1,814 | 19,391 | 2.9% | 87% |
| **ticks of 200 µs, and 5,000 a second for each core** | 3,670; 3,665 | 19,334; 19,381 | 0.1%; 0.3% | 96%; 95% |
| ticks of 100 µs | 6,352 | 18,916 | 0.1% | 95% |
| 200 µs, and each node pinned to a core | 3,874 | 20,046 | 0.9% | 92% |
| 200 µs, and a gain of 0.2 or of 0.7, not 0.4 | 3,728; 3,786 | 19,458; 19,459 | 0.1%; 0.0% | 97%; 97% |
| 200 µs, and a margin of 0.93, not 0.97 | 3,623 | 19,177 | 0.0% | 98% |
| 200 µs, and a [leeway](leeway-in-the-floor.md) of 0.1 or none, not 0.3 | 3,767; 3,805 | 19,289; 18,764 | 0.1%; 0.1% | 97%; 99% |

Only the tick mattered, so only it was changed. We had suspected the kernel of putting two nodes on one core, but pinning centred less.

A second rule made a tick at least 200 µs of the slowest node's *work*. On a schedule that gave cheap nodes steps of a quarter of the bound, though their
cores were idle. It is gone. Cheap nodes now steer whenever a schedule holds them to a rate that their links can be steered at, and pay for it in wake-ups.

## Settling

Real processes had seemed to take up to 2.5 s to settle. That test squeezed three nodes onto one core, which changed the rate by less than
the host's own wandering, so it measured the wandering. `bench/clocks/real.py step` now has a stage that goes from 50 to 100 µs a round and back.
[against-greedy.md](against-greedy.md#real-processes-on-one-host) has the figures.

`squeeze` is the harder case: a busy loop takes the node's core for several milliseconds at a time, which is longer than bound 64 lasts. No clock can centre that. The capacity estimate
takes each such loss for an outlier, so the floor stays too high, and links are full before the node and empty after it. We thought of letting a lasting backlog pull a claim *below* the measured capacity.
It was not built: a source on a schedule whose link has little delay has such a backlog for ever.

## A deep link with a short delay

A fault test then found a graph 104 ms behind its schedule. It had a link with delay 32 and bound 1,024. The law pulled that towards 512 frames, which it could do only by
making the reader late, and shorter ticks had doubled the gain. On a schedule a link is now steered towards its delay, though no nearer to either end than four of the longest ticks.
