# The real job on 16 and 64 real machines, with shallow links

Logged antennas through the correlator, measured by [the campaign](../../docs/performance.md#measuring-your-own-cluster). **Old** is 20a0f04, at bound 256. **New** is 5516430, or where marked † e707f1d, with the commit that stripes a writer's
connection, and the graph that `tidelock correlator --inputs N --machines M` writes. Agents had `--direct-io`, and kept 40,000 rounds. What the reader got was compared with `tidelock reference`,
in whole blocks of 1,000 rounds; in the five-minute run, beyond its first million rounds, with the same graph run on one machine.

The machines were cloud machines (EPYC) of 4 cores, with a round trip of 2 ms, and one more for etcd and the reader. Each also ran an antenna for another.
Their traffic goes through tunnels on their own cores, and their hosts took up to 1.5 of those cores for other tenants, so rates wander by tens of per cent within minutes.
The **limit** is a machine's mean bandwidth, by iperf3 from all at once, over three crossings of 4 KB.

| flat out, 8 or 10 s each | Gbit/s a machine | limit | old | new | aim |
|---|---|---|---|---|---|
| 16 inputs on 16 machines, in alternation | 1.2 to 3.7 | 28,900 | 6,446; 5,515; 6,977 | 10,334; 11,917; 16,129 | 25,000 |
| the same machines, 15 minutes later | 1.9 to 3.2 | 27,300 | 5,190; 4,894; 4,808 | 14,815†; 16,632†; 13,238† | 25,000 |
| 16 machines chosen from 23 | 2.0 to 4.3 | 31,100 | | 16,871 | |
| 64 inputs on 64 machines | 2.0 to 4.1 | 28,800 | 3,533 | 9,679; 10,487; 11,294; 10,802† | 25,000 |
| the observatory's graph, 64 logged feeds on 64, bound 256 | | | | 8,774 | 20,000 |

**The new code is 1.8 to 3 times as fast as the old, but it misses every aim for the rate.** By medians it reaches 0.41 and 0.54 of the limit on 16 machines, and 0.37 on 64, against an aim of 0.6.
The 64 give 0.76 of what the 16 do, against 0.85. The best run of all, half an hour earlier and with quieter hosts, was 21,286 on those 16 machines, or 0.63 of the limit then.
The longest gap in the table's runs was 0.46 s, and none rewound.

| antennas that do not wait | asked | saved | acknowledged, ms: median / 99% / worst | |
|---|---|---|---|---|
| 10 on the chosen 16, 10 s | 20,000 | 19,971 | 36 / 61 / 163 | keeps up |
| 12 | 20,000 | 19,170 | 44 / 783 / 924 | half a second behind at the end |
| 14 | 20,000 | 13,877 | 55 / 2,293 / 3,985 | falls behind |
| 64 on 64, 10 s | 20,000 | 8,580 | 171 / 4,499 / 8,292 | falls behind |
| 64 on 64, 5 minutes | 8,000 | 8,053 | 38 / 133 / 3,200 | keeps up |

**Sixteen such machines carry 10 antennas at 20,000 rounds/s, where the aim is 24, and 64 do not carry 64.** No paced run had 99% of its frames acknowledged within 50 ms.
In the five minutes one machine was taken for dead and was back 0.2 s later, for no cause that we found. That cost two rewinds and a gap of 0.99 s.
Memory on the fullest machine was 484, 486, 488 and 489 MB in the samples before that, and 532 and 533 after.

What stops the next antenna is the network of the worst machine. At 2 Gbit/s its tunnel takes 1.6 cores, against 1.1 for all of Tidelock and the correlator, and begins to drop packets.
[The journal](following-the-bottleneck.md) has each step, and what is left to try.

## Again, on better hosts

Two more clusters, with **new** at 2960319 on 16 machines and 272fc21 on 64. Old and new took turns, for 6 or 8 s each.

| flat out | Gbit/s a machine | limit | old | new | of the limit |
|---|---|---|---|---|---|
| 16 inputs on 16 machines | 3.0 to 5.6 | 47,200 | 8,371; 11,855; 9,764 | 25,376; 24,699; 27,197 | 0.52 to 0.58 |
| the same, for two minutes | | | | 26,647 | 0.56 |
| 64 inputs on 64 machines | 1.6 to 5.4 | 30,900 | 5,270; 5,026; 5,621 | 12,828; 11,739; 14,805 | 0.38 to 0.48 |
| 16 inputs on 16 of those 64 | | | | 14,124 | |
| the observatory's graph, 64 logged feeds on 64, at bound 64 | | | | 5,616 | |

**On 16 good machines the job runs in real time; on 64 ordinary ones it does not.** The gain over the first table is the hosts', and not the code's: two other clusters of 16 gave 12,800 and 14,200 within the same two hours.
The good machines held 16 antennas at 20,000 rounds/s for 15 s, with 99% of frames acknowledged within 82 ms. With 18 they slowly fell behind, and with 20 they could not.
On the same hosts, 64 machines gave 0.83 to 1.05 of what 16 of them did in one run.
