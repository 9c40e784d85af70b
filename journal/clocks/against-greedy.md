# Elastic against greedy pacing, behind shallow links

**The question.** Do [the clocks](../../docs/clocks.md) hold real links centred, and what does that buy? These runs are from before [links were deep](../frames/quiet-deep-links.md), and are part of the reason that they became so.
Bounds are from `tidelock check --round-trip 3ms --hiccup 20ms`.

## On real machines

Cloud machines of 4 cores, with a round trip of 2 to 3 ms, whose hosts took up to 2 of those cores for other tenants. Each had one logged antenna, or the chain one in all.
The rate is about 0.75 of flat out, and the bound is what `check` named for it with the options above. The chain's 100 hops differ in work by 2x.
Its output and the observatory's have frames of 256 bytes, since [a reader was the limit](following-the-feeds.md#what-was-in-the-way) with 4 KB.
These are [campaign](../../docs/performance.md#measuring-your-own-cluster) trials of 8 to 10 s, with every byte checked: on 16 machines at b652f68, on 64 at c4b6a4c, or where marked † at dcd899a.

| | asked | bound | elastic: saved, stalled, centred | greedy |
|---|---|---|---|---|
| observatory on 16 | 14,000 | 2,048 | 14,007, 0.3%, 100% | 13,917, 99%, 15% |
| correlator on 16 | 17,000 | 2,048 | 16,916, 0.3%, 100% | 16,984, 82%, 48% |
| chain on 16 | 15,000 | 2,048 | 15,000, 0.3%, 100% | 15,000, 23%, 73% |
| observatory on 64 | 10,000 | 2,048 | 9,887, 0.7%, 99% | 8,426, 100%, 5% |
| | 9,000 | 1,024 | 8,972, 0.6%, 99% | |
| correlator on 64 | 9,400 | 1,024 | 9,484, 1.2%, 99%; **8,722, 20%, 86%** | 9,448, 96%, 77% |
| | 9,400 | 4,096 | **7,459, 1.6%, 83%**; **8,556**, 0.2%, 100% | 8,380, 71%, 14% |
| chain on 64 | 15,000 | 2,048 | 14,995, 0.7%, 100% | |
| all 900 nodes on 64, no logged feeds † | 8,000 | 2,048 | 7,972, 0.0%, 100% | |
| | 8,000 | 1,024 | 8,006, 0.1%, 100% | 7,956, 62%, 47% |

The aims are 2% and 90%. **The correlator on 64 machines met them and kept up in only one run of four.** In the last two the median machine lost a quarter of a core to its host, and
one frame in a hundred waited over half a second for its log, under either pacing. `check` named 1,024 there, and 2,048 on 16 machines, before it counted gathering. It now names 4,096 for both.
With half the bound that `check` named, the observatory on 16 fell behind, with 28% stalled and 67% centred.

### What the clocks buy

![Elastic against greedy pacing](clocks-bought.png)

`bench/clocks/plot.py` draws that from the trials, which ran in alternation. Each dot is one.

- **Steady output.** The observatory's longest gap was 0.06 or 0.07 s, against greedy's 0.5 and 0.76 s. With a node halfway along frozen for 0.4 s, its output paused for 0.06 s, against 0.31 s.
  The correlator is only three links deep, and hides 0.1 s.
- **Slightly smoother traffic.** The busiest 5 ms in a hundred had 1.5 to 2.0 times the mean, against 1.7 to 2.3, in the pairs that kept up. Most of the bytes are the logs', which no clock paces. On the chain greedy was smoother.
- **The same CPU,** within 3%.
- **Greedy wins on latency,** since it keeps its links empty: at the 99th percentile 0.27 s against 0.45 for the correlator on 16, and 1.1 s against 2.4 for the observatory. A smaller delay narrows that.
- **Greedy is probably faster flat out.** By means, elastic had 0.94, 1.03 and 0.99 of its rate for the observatory, the correlator and the chain on 16 machines, and **0.90 and 0.93** for the first two on 64, against an aim of 0.95.
  Runs of one pacing there differ by up to 80%, so neither the loss nor its absence is shown.

**A node frozen for 3 s** overflowed nothing. On 16 machines the correlator, at 12,000 rounds/s, was on schedule 1.3 s after it woke under either pacing (an earlier build and cluster). The observatory
took 3.2 s, and under greedy 2.3 s; both caught up at about their flat-out rate. On the 64, at 8,000, the correlator had too little to spare just then, and was not back within 10 s under either.

## Real processes on one host

    bench/clocks/real.py drift step squeeze

Thirty hops at bound 64, flat out at about 20,000 rounds/s, keep 31 processes busy on 32 virtual cores. A link's middle half then lasts 0.8 ms each way, so the result depends on what else the host is doing.
These are all the runs of the outside check, at dcd899a. Its aims are 2% of ticks stalled, 90% centred and 0.9 of greedy's rate.

| host | stalled | centred | share of greedy's rate |
|---|---|---|---|
| Xeon, with three other busy processes | 0.9% | **89%** | **0.81** |
| EPYC, whose cores waited 1 to 3% of the time for its own host | **4.5%; 2.9%**; 1.6% | **63%; 71%; 78%** | 1.04; 1.06; 0.92 |

**It does not hold reliably.** With the Xeon to themselves, [shorter trials](shorter-ticks.md) gave at most 0.3% stalled and 95 to 99% centred, at about 0.93 of greedy's rate.
On the EPYC, a node frozen for 3 s at 20,000 rounds/s was on schedule 2.5, 2.0 and **4.3 s** after waking, against an aim of 3.

| Xeon, one run each, just before b652f68: every node within 5% of the final rate after | elastic | greedy |
|---|---|---|
| a node goes from 50 to 100 µs a round | 0.35 s | 0.28 s |
| and back | 0.40 s | 0.34 s |
| a busy loop shares its core | **1.94 s** | 2.19 s |
| and is gone | 0.45 s | 0.29 s |

After a clean step the rates do not ring. Beside the busy loop the node loses its core for longer than its links last, the rate wanders by a tenth under either pacing, and elastic had 0.85 of greedy's.
