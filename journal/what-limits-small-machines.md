# What limits the graph on small cloud machines

## The problem

On 64 and on 200 machines of one core the observatory ran at 3,000 to 5,000 rounds/s, a quarter of its rate. We had three
suspects: the round trip of 2 ms, the relay thread, and the network. All figures here are from 64 such machines, with all
900 nodes and generated feeds.

## What we measured

| guess | test | result |
|---|---|---|
| credits take too long to come back | bound 256 in place of 64 | 5,648 against 5,473 rounds/s: not that |
| too many small messages | packets on one link | about 200 batches of 25 to 32 frames a second, and as many credits: already few |
| nodes sit on the wrong machines | [a placement that prices crossings](placement.md) | 1.19 of bare became 2.7, on different clusters |
| some machine is out of CPU | `/proc/stat` on all 64 | the busiest were 12 to 42% idle, so it seemed not |

The last row misled us. These machines' traffic goes through a tunnel, and the host's half of that work counts against
the machine's one core but does not show inside it. Measured from outside, five machines stood at 85 to 93%, against a
median of 58%. They held the four sectors and the last calibration node, one node each: exactly those with seven streams.
A profile of one sector's machine (`perf record -a -e cpu-clock`, 5 s at about 5,100 rounds/s):

| where the time went | share |
|---|---|
| idle, as the machine sees it | 44% |
| the tunnel's process, and its kernel worker | 39% |
| Tidelock's relay, with its system calls and checksums | 9% |
| the node | 3% |
| the agent, with checkpoints | 2% |

## What follows

Those machines move 1.2 Gbit/s each, and would need 4.6 at 20,000 rounds/s. No placement can give a sector fewer than its
seven links without taking on more, so more machines do not help either. A relay that cost nothing would gain about a
tenth. We therefore left the relay alone. Compression was not tried, since antenna noise does not compress.

With all 512 feeds logged it is the same on every machine at once: each sends and receives about 480 Mbit/s, and 8 of the 11 that we
sampled were under 25% idle.

## On machines of four cores

On 8 of them, at about 10,000 rounds/s, none was out of CPU: they were 22 to 64% idle, and the busiest moved 2.2 to 2.5 Gbit/s.
We suspected the rota, since it pins nodes to cores that the tunnel needs. Single runs, at bounds 64 and 256:

| | rounds/s |
|---|---|
| as it then was | 9,854 and 11,756; later 9,256 and 9,181, and 8,012 at bound 1,024 |
| `--no-rota` | 7,550 and 10,791 |
| nodes that [preempt strangers](cache-and-cores.md#strangers-on-the-cores) | 8,091 and 10,709 |

So it is neither the rota nor the bound. We take it to be the tunnels' bandwidth, which is about 3 Gbit/s, but have not shown that.
Another cluster of the same kind, an hour later, gave 12,800 to 17,100, and bare was faster there too.
