# Following the bottleneck: logged antennas through the correlator, on real machines

Every figure is from [the campaign](../../docs/performance.md#measuring-your-own-cluster), on cloud machines of 4 cores with a round trip of 2 ms. Their traffic goes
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

## 3. The quorum log and gathered links

On a second cluster, whose machines sent 2.1 to 4.4 Gbit/s, the new log and trunks that gather gave 21,286 rounds/s, against 17,698 without them. A trunk's messages grew to 34 KB, and a machine sent
16,000 packets a second for 2.26 Gbit/s, where it had sent 21,000 for 1.7. Minutes later the same build gave 13,262, while one machine had 1.6 cores taken from it. The log
does not wait for a slow member, but a feed's head and its filter bank are still on one machine.

| cores on a machine, at 21,286 | |
|---|---|
| the tunnel, and the kernel's workers | 1.64 |
| the agent's loop: sockets, checksums and coding | 0.35 |
| writing and syncing shards | 0.29 |
| filter bank and engine | 0.25 |
| relay | 0.10 |
| the antenna's client | 0.06 |

## 4. Wrong guesses

All in alternation with the unchanged build, 5 s each. None stands out from the noise, so none was kept.

| guess | test | rounds/s | unchanged |
|---|---|---|---|
| a thousand syncs a second get in the network's way | logs in memory | 13,847; 13,281 | 17,780; 15,840 |
| batches are too small | gather 12 ms or 1 MB, not 8 ms or 512 KB | 19,881; 15,842; 17,356; 18,280 | 17,780; 15,840; 18,161; 19,211 |
| the links are too short | bound 4,096, not 2,048 | 18,307; 19,247 | 17,705; 19,416 |
| slow machines have too much | [declare their bandwidth](placement.md#machines-that-differ) | 20,090 | 21,286 |

With one antenna and one engine to a machine, placement has little to share out. It moved three engines off slower machines, and no feed.

## 5. One antenna, one socket

To be rid of the worst machine we took 23, and kept the 16 that did best. They sent 2.7 to 4.4 Gbit/s, and the rate stayed at 17,000 to 19,000. In each run one or two feeds waited
half a second for acknowledgements, and the rest 50 ms. `ss` showed those feeds' sockets with 3 MB queued. The tunnel drops packets, and the round trip under load was 14 ms, so a window of 16 packets carried
0.55 Gbit/s, where an antenna needs 0.66. We had spread every flow thin but the first.

| | rounds/s |
|---|---|
| BBR, as these machines have it | 18,161; 19,211; 15,693 |
| cubic | 19,614; 19,849; 18,412; but 15,786 and 19,375 against 17,780 and 15,840 on the unchosen machines |
| reno | 13,274 |
| later, one socket | 16,943; 17,369; 17,519 |
| in turn with that, **four sockets** | 17,705; 19,416; 20,179 |
| four sockets and cubic | 16,436 |

A writer's messages now take turns over four sockets (`linux/network/striped_connection`). That gained 4 to 15% flat out, and nothing in latency at 15,000 rounds/s. We left the choice of congestion control to the site.
The bytes still cross one pair of machines. To avoid that the client would have to send shards to the members itself, and so be the head of the log.

## 6. A slow machine that keeps its nodes

On 16 machines taken as they came, one run held 19,000 rounds/s until the log set the slowest machine aside, and a steady 9,000 after. That machine's feed had been given a head elsewhere, but its input node and
filter bank had stayed. So the slowest machine now had to fetch the whole feed, a megabyte at a time over one socket. The other two runs of that series gave 11,917 and 16,129.
To set a machine aside helps only if its nodes go too. This was at 5516430.

## 7. Sixty-four machines: packets again

The rate was 9,679, 10,487 and 11,294, against 3,533 for 20a0f04. A machine sent 16,500 packets a second for 1.1 Gbit/s, as many as for twice that on 16 machines. Its 63 trunks made
more than half of them, with messages of 13 KB. Letting trunks gather for 60 ms and not 20 gave 11,790 and 12,718, but saved only a tenth of the packets, so something else ends most of the gathering. We did not find what, and left the 20.

Asked for 20,000, the same cluster saved only 8,580. Input is acknowledged however far the graph lags, as it must be, and the logs then take the network from the corner turn.

At 8,000 rounds/s it kept up for five minutes. Once in that time a machine was taken for dead, and was back 0.2 s later. Its log shows nothing. Agents' loops were at 0.26 of a core, so we suspect its host
or its tunnel before the loop, but did not show that.

## 8. Unequal machines, unequal shares: no gain

On one cluster every machine moved 1.4 Gbit/s, where the worst could send 1.5 and the mean 3.9. So we shared out by measured bandwidth all that can be shared: shards, engines, feeds, and who sends the antennas.
In alternation on another cluster, whose machines sent 1.2 to 4.6 Gbit/s, equal shares gave 14,094 and 14,357 rounds/s, and **unequal ones 13,199 and 12,194**. The slowest machines were left half idle, and the fastest were asked for 3 Gbit/s.
Our guess is that five seconds of iperf3 say more about that moment's neighbours than about a machine. Declared bandwidths remain, for sites whose machines really differ.

## 9. Better hosts

The same design made 24,699 to 27,197 rounds/s on a cluster whose worst machine sent 3.0 Gbit/s, and 12,800 and 14,200 where it sent 1.5 and 1.2. Each time Tidelock's traffic was about what the worst machine could carry.

| cores on a machine, at 26,647 | |
|---|---|
| the tunnel, and the kernel's workers | 1.41 |
| the agent's loop | 0.30 |
| filter bank and engine | 0.22 |
| writing and syncing shards | 0.17 |
| relay | 0.10 |

## What is left

- A feed is the smallest thing that can be moved, and it is most of a machine's load. To go beyond the worst machine, or to lose one cheaply, a feed must be divisible, by blocks of rounds, among several heads and filter banks.
- On many machines, let groups of engines take turns, by long blocks of rounds, so that a filter bank talks to a few at a time, in full packets.
- None of this was measured on network cards. A tunnel charges by the packet, and takes more of a machine than Tidelock does.
