# When clocks coast, and what each pacing costs

**The problem.** Steering wants ticks of an eighth of a link's slack: 4 rounds. For 900 nodes at 20,000 rounds/s that is 4.5 million wake-ups a
second, for rounds that take a microsecond or two. So a tick is made longer until it is 200 µs of work for the slowest node,
lasts 250 µs, and leaves each core no more than 2,000 wake-ups a second. If that is more than half the slack, the law could
not hold the links anyway, and the clock coasts: it runs greedy's code. On a schedule all coasting nodes step at the same
moments, by half a bound, so each finds its frames waiting and wakes once a step. These limits were worked out, not searched for.

The other way to go was a rule from a node's own cost alone. But then the cheap source of a costly chain takes steps of 32,
and its link is never centred. The slowest node's cost is known to all, so neighbours agree. It was not built.

## The three pacings (`bench/clocks/real.py`)

One host of 32 cores, every byte checked. **It was busy**, with 0 to 35% idle before each run, so all of these are far below
what it can do, and differences of 30% between two runs mean nothing. CPU is in µs for each node and round, agents included.
Latency is from a round's acknowledgement to the reader getting the first saved output that the round affects.

| graph | pacing | rounds/s | CPU | stalled ticks | median latency | 99th percentile |
|---|---|---|---|---|---|---|
| chain, no schedule (median of 4, alternating) | elastic | 82,000 | 1.46 | 59% | | |
| | greedy | 76,000 | 1.38 | 57% | | |
| (one run) | barrier | 1,400 | 48 | 100% | | |
| chain, fed at 20,000 rounds/s | elastic | 20,000 | 2.65 | 85% | 10.5 ms | 238 ms |
| | greedy | 19,800 | 2.41 | 90% | 11.4 ms | 99 ms |
| | barrier | 1,500 | 55 | 100% | 3.7 s | 6.2 s |
| 900 nodes, no schedule | elastic | 8,740 | 0.75 | 8% | | |
| | greedy | 7,920 | 0.84 | 9% | | |
| | barrier | 162 | 28 | 100% | | |
| 900 nodes, 2 feeds logged at 10,000 rounds/s | elastic | 8,550 | 0.88 | 8% | 0.50 s | 0.85 s |
| | greedy | 8,320 | 0.89 | 9% | 0.50 s | 0.82 s |
| | barrier | 183 | 29 | 100% | 7.1 s | 8.2 s |

Latencies of runs that fell behind their feeds measure only the backlog. Rounds are cheap in all of these, so elastic mostly coasts and equals greedy
within the noise, and both are about 50 times as fast as a barrier. Greedy wins in two places: it used 6 to 10% less CPU on the
chain, and where the clocks do steer it is 3 to 10% faster ([in the simulator](control-law.md)), since it keeps no margin.
What elastic buys there is links with slack in both directions, and next to no stalls.

## Idle

900 nodes on 8 machines that wait for a feed have no ticks at all. Their agents use 1.1 to 1.5% of a core each, for reports,
the coordinator's 6%, and etcd 5%.

## Not done

A feed that is later than the schedule has no capacity to announce, so a graph that has caught up with it runs as under
greedy. Giving the feed's arrival rate to the floor would centre those links, at the price of buffering a burst's worth of
latency. It has not been tried. Later the clocks came to [follow the feeds](following-the-feeds.md) in another way, and their [ticks were shortened](shorter-ticks.md).
