# Following the bottleneck: logged antennas through the correlator, on real machines

Every figure is from [the campaign](../docs/performance.md#measuring-your-own-cluster), on cloud machines of 4 cores with a round trip of 2 ms. Their traffic goes
through tunnels on their own cores, in packets of up to 60 KB. Only figures from one cluster can be compared. Rates are saved rounds per second, flat out,
with 16 inputs on 16 machines, and every byte was checked.

## 1. The worst machine, and not the funnel

We expected the corner turn's one node to be the limit, and its removal to double the rate. On the first cluster:

| | rounds/s, 6 to 10 s each |
|---|---|
| 20a0f04 | 3,072 |
| 95e7570, with the same data path, four minutes later | 11,148; and 8,143 with cubic in place of BBR |
| 168dd59, with no funnel, at bound 1,024 | 10,072; 7,125; and 7,039 at 2,048 |

iperf3, from all machines at once, gave 0.9 to 4.4 Gbit/s a machine. The host of the slowest took up to 2.0 of its 4 cores away. A sample crosses the network three
times, so that machine allows 9,000 rounds/s, though the mean would allow 28,000. Acknowledgements took 15 to 60 ms, except for the feeds that touched it, which waited over a second.

## 2. Packets, and not bytes

At 10,000 rounds/s a machine spent 1.25 cores on its tunnel and 0.55 in Tidelock, to move 1.0 Gbit/s each way. The funnel's machine had moved 5.9 Gbit/s for 1.4 cores of tunnel.
The difference is the size of the packets. Without the funnel a machine sent 10,000 a second for 0.7 Gbit/s, and half of them were the corner turn's: each of its 15 trunks
sent about 290 messages a second, of 8 KB.

The agent's one loop, which carries both the logs' bytes and the heartbeats, took 0.13 to 0.24 of a core, and no machine was taken for dead. It was not the limit.
