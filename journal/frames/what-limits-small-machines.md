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

## The same programme on other clusters, at 9e1ffa0

[Another entry](earlier-figures.md#real-machines) has the final code's figures, and explains the columns. These are from clusters of the same
kinds some hours earlier. On 64 machines bare was faster in proportion, so that difference is the cluster's. On 300 bare was not, and we cannot say whether
the later, lower figures come from one slow machine or from a change in the code: the two commits were never run on one cluster.

| machines, rounds | bound | Tidelock | bare | ratio of means |
|---|---|---|---|---|
| 8 of 4 cores, 40,000 | 64 | 12,798; 17,115 | 8,054; 9,116 | 1.7 |
| | 256 | 13,556; 15,392 | 8,959; 6,741 | 1.8 |
| 64 of 1 core, 30,000 | 64 | 6,615; 6,409 | 2,528; 2,745 | 2.5 |
| | 256 | 6,638; 7,313 | 3,242; 3,372 | 2.1 |
| 300 of 1 core, 25,000 | 64 | 6,073; 6,378 | 4,259; 3,255 | 1.7 |
| | 256 | 8,581; 8,318 | 4,712; 4,667 | 1.8 |

| machines | logged feeds | flat out, one run | its gaps over 0.2 s | etcd requests/s at 500 and 2,000 rounds/s |
|---|---|---|---|---|
| 8 | 8 | 25,041 | none | not measured; 25 |
| 64 | 64 | 6,873 | 0.32, 0.21 | 47; 47 |
| 300 | all 512 | 4,002 | 0.21, 0.20, 0.24 | 45; 48 |

| machines | node killed | machine frozen 3 s | its return | cut off 5 s | its return | destroyed |
|---|---|---|---|---|---|---|
| 8 | – / 0.25 | – / 0.25 | – / 0.27 | – / 0.22 | – / 0.25 | 0.38 / 0.54 |
| 64 | 0.22 / 0.48 | 0.35 / 1.15 | 0.22 / 0.47 | – / 0.45 | – / 0.52 | 0.21 / 0.47 |
| 300 | – / 0.64 | 0.33 / 1.95 | 0.23 / 0.90 | 0.35 / 0.82 | 0.43 / 0.98 | 0.51 / 1.75 |
