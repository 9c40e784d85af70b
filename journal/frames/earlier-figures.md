# Figures of earlier commits

These are the runs that the manual gave before [links were quiet and deep](quiet-deep-links.md). [docs/performance.md](../../docs/performance.md) has the present ones.

Every run here had checksums, checkpoints and two synced copies on, and a reader that checked every byte. The three tiers
are kept apart: **graph** (feeds made inside the graph), **live** (logged feeds) and **soak**. Pacing is elastic and the
bound is 64, unless a row says otherwise. Rates are saved rounds per second, and a list has every run that was made.

All figures are from commit d872710, unless another is named.
Outside [Real machines](#real-machines), all agents were on one virtual machine of 32 cores and one disk,
which ran nothing else. The hosts under these machines had other tenants. Figures from earlier commits are in [the journal](../README.md).

- **Xeon**: Intel model 207, with 2 MB of L2 for each core.
- **EPYC**: AMD, with 512 KB of L2 for each core, which makes it slow for this work.

"Bare" is a yardstick: the same graph as plain processes with rings and sockets, and no runtime at all. Neither it, nor the
Open MPI program, nor the outside checks are part of this repository.

## The outside checks

One run of them, on the Xeon. The sections after this one have the commands for such loads.

| load | result | aim |
|---|---|---|
| the observatory, 8 machines, in turn with bare | 31,643 / 28,296; 33,578 / 28,552; 32,842 / 26,428: median **1.18** | 0.8, and then 1.5 |
| logged feeds, as a share of what plain writers sync | 1.14 with 8 feeds, 1.09 with 512 | 0.7 |
| 30 hops whose speeds differ by 2x | 0.0% of ticks stalled, 97% of samples centred, 1.00 of greedy's rate | 2%, 90%, 0.9 |
| a node frozen for 3 s at 20,000 rounds/s | on schedule 0.8 s after waking; acknowledgements paused 0.02 s at most | 3 s, 0.5 s |
| 7 nodes killed among 900, at 10,000 rounds/s | longest gap 0.26 s | 1 s |
| a machine lost for good at 20,000 rounds/s | longest gap 0.24 s | 3 s |

That table is from before the quorum log. **At e7e2268 the observatory on one host has fallen to 0.84 of bare** (26,758 / 31,726; 27,852 / 34,489; 29,073 / 25,936). It was 0.99 at 3023a05, before every node
kept fingerprints; the fall has not been traced. A machine lost for good then cost 0.19 s, and the frozen node was on schedule 1.0 s after waking.

**The aim of 1.5 times bare is missed on this host.** [The journal](../frames/cache-and-cores.md#what-is-left) has profiles of what is left.

## Graph tier

### The observatory: 900 nodes on 8 machines

    bench/throughput.py observatory

| Xeon | rounds/s | CPU µs a node and round |
|---|---|---|
| elastic | 31,054; 32,021; 32,052 | 0.73 to 0.74 |
| greedy | 31,515; 25,794; 32,319 | 0.71 to 0.75 |
| a barrier each round | 394; 401; 385 | 24 to 25 |

We did not trace greedy's one slow run.
Elastic pacing gains nothing here, since such cheap nodes leave the clocks [nothing to steer](../../docs/clocks.md#when-the-clocks-do-not-steer).

### Against v0.1-baseline, in alternation

    SEED=N bench/throughput.py CASE --pacing elastic --rounds ROUNDS     # N is 1, 2 and 3

| EPYC: case, rounds | v0.1-baseline | now | ratio of medians |
|---|---|---|---|
| `observatory`, 100,000 | 7,360; 7,689; 7,967 | 18,772; 21,481; 19,723 | 2.57 |
| `chain` of 30, 400,000 | 83,960; 102,276; 97,026 | 91,390; 93,704; 92,443 | **0.95** |
| `hub` of 100 inputs, 100,000 | 12,917; 11,838; 13,034 | 29,204; 29,775; 30,164 | 2.31 |
| `all-to-all`, 32 x 32, 150,000 | 32,324; 33,480; 36,035 | 43,641; 44,382; 41,762 | 1.30 |
| `zipf`, 100,000 | 27,729; 27,896; 28,070 | 31,948; 32,684; 34,698 | 1.17 |
| `live8` (live tier), 80,000 | 28,464; 24,916; 26,246 | 33,637; 34,406; 26,543 | 1.28 |

**The chain has gained nothing:** its median is 5% lower, within the baseline's own range.
Three more pairs of the observatory, of 80,000 rounds without and with encryption, gave 18,866 / 16,285; 18,399 / 17,426; 19,893 / 16,355.
It has since become the default; the other figures on this page were measured without it, as with `--no-encrypt` now.

**On the EPYC the observatory was short of 20,000 rounds/s in five of the six unencrypted runs.** It takes 1.14 to 1.37 µs of CPU for a node and round,
against 3.12 to 3.46 at the baseline. [cache-and-cores.md](../frames/cache-and-cores.md) says how.

### Against bare and Open MPI, in alternation

Tidelock's runs are those of the last table. Open MPI 4.1 ran over TCP, with a rank for each node and a barrier each round.

| EPYC | Tidelock / the other | median |
|---|---|---|
| observatory, against bare | 18,772 / 8,554; 21,481 / 9,455; 19,723 / 10,042 | 2.19 |
| the same at v0.1-baseline | 7,360 / 9,116; 7,689 / 8,638; 7,967 / 9,360 | 0.85 |
| observatory, against 300 rounds of Open MPI | 18,772 / 62; 21,481 / 74; 19,723 / 68 | 290 |
| chain of 30, against 20,000 rounds of Open MPI | 91,390 / 6,282; 93,704 / 6,944; 92,443 / 7,396 | 13.5 |

We kept only the rate that `mpirun` printed. In earlier runs with 900 ranks it ended with an error after printing it.

### Uneven graphs

    bench/throughput.py hub all-to-all zipf --pacing elastic --rate 20000 --rounds 80000

| Xeon, asked for 20,000 rounds/s, on 8 machines | rounds/s | cores used |
|---|---|---|
| hub of 100 inputs | 20,396; 20,805; 20,000 | 6 |
| 32 x 32 all-to-all | 19,990; 20,002; 19,969 | 4 to 5 |
| Zipf work and frame sizes | 19,975; 19,969; 19,976 | 7 |

A rate leaves out the first fifth of its run, so in two runs the hub must have fallen behind early, and been catching up. We did not find out why.

### Readers and strangers

    bench/bystanders.py --repeats 1     # three times

On the EPYC, a graph of 64 feeds running flat out kept **83, 79 and 83%** of its rate while ten readers followed its output, one of them stuck.
It kept 94, 106 and 93% with 1,000 idle connections, 99, 99 and 107% with 1,000 hostile ones, and **79, 75 and 75%** with readers and hostile ones together.

### Size, start-up and memory

    bench/throughput.py observatory --pacing elastic --rounds 40000 --memory
    bench/throughput.py feeds2048 --pacing elastic --rounds 30000
    bench/throughput.py observatory --pacing elastic --rounds 30000 --machines 600

| Xeon | rounds/s | CPU µs a node and round | from `submit` to running |
|---|---|---|---|
| 900 nodes, 8 machines | 33,773; 32,338; 31,303 | 0.68; 0.68; 0.71 | 0.5 to 0.6 s |
| 3,456 nodes (2,048 feeds), 8 machines | 10,434; 10,192; 10,567 | 0.64; 0.67; 0.64 | 1.3 to 1.4 s |
| 900 nodes, 600 machines | 5,592; 5,133; 4,584 | 5.44; 5.86; 6.77 | 1.1 to 1.3 s |

In the first row all agents and nodes used 1.7 GB each time, with shared pages counted once. That is under 2 MB a node, links included.

## Live tier

    bench/throughput.py live8 live512 --pacing elastic

| Xeon, as fast as the feeds go | rounds/s | both copies of all input and output |
|---|---|---|
| 8 feeds | 31,149; 28,450; 32,135 | 2.3 to 2.6 GB/s |
| 512 feeds | 497; 455; 484 | 1.9 to 2.1 GB/s |

One disk cannot log 512 feeds at 20,000 rounds/s, which would take 84 GB/s.

    bench/latency.py [--feeds 2] [--retain 20000]

| Xeon, 10 s at 20,000 rounds/s; ms | sent to acknowledged: median / 99% / worst | from there to saved: median / 99% / worst |
|---|---|---|
| 4 feeds | 5.4 / 13.4 / 17.1 | -13.8 / 4.3 / 15.5 |
| | 5.2 / 14.0 / 18.8 | -15.4 / 5.7 / 15.3 |
| | 5.8 / 15.3 / 21.3 | -15.4 / 6.6 / 16.5 |
| 4 feeds, `--retain 20000` | 6.8 / 15.9 / 21.8 | -13.2 / 9.1 / 24.8 |
| | 7.6 / 19.0 / 31.1 | -11.0 / 12.8 / 23.2 |
| | 7.4 / 19.3 / 27.2 | -11.6 / 13.2 / 25.5 |
| 2 feeds, `--retain 20000` | 5.0 / 14.0 / 37.9 | -11.6 / 4.9 / 17.6 |

The aims are 50 and 100 ms at the 99th percentile. All these runs met both, but [some earlier ones missed the first](../frames/live-tier.md#the-tail-at-a-later-commit), for no cause that we found.
A time below zero is no mistake. Every link has a delay, so a round of output depends only on earlier rounds of input, and can be
saved before the input of the same number is acknowledged.

## Soak tier

    bench/soak.py --machines 8 --graph "observatory --feeds 2 --live"

On the Xeon, for 30 minutes at 20,000 rounds/s, keeping 15 s of each log, with a fault each minute. **All 36,000,000 rounds were right,** through
42 rewinds, and the output was back on schedule at every sample, 25 s after each fault. This is the only such run at this commit (`SEED=58650200`).
It has 2 feeds because 4, with trimming and repairs, are [more than this one disk can take](../frames/live-tier.md#the-gaps-in-the-soak-test).

| minutes | memory, MB | descriptors | disk, GB |
|---|---|---|---|
| 1 to 10 | 295 to 572 | 941 to 1,002 | 11.1 to 12.2 |
| 11 to 20 | 549 to 572 | 946 to 982 | 11.2 to 12.8 |
| 21 to 30 | 545 to 620 | 948 to 990 | 11.2 to 13.6 |

The median of memory crept up: 538, 554 and 588 MB in the three thirds. A run of this length cannot rule out a slow leak.
The disk's peaks follow etcd's outages, during which nothing is trimmed.

| fault | the longest gap in the 25 s after each, in seconds |
|---|---|
| a node killed | 0.08, 0.06, 0.05, 0.07, 0.03, 0.05 |
| a machine frozen for 3 s | 0.63, 0.63, 0.58, 0.56, 0.69, 0.58 |
| a machine restarted | 0.24, 0.17, 0.21, 0.21, 0.78, 0.25 |
| a machine restarted with an empty disk | 0.32, 0.27, 0.32, 0.22, 0.41, 0.30 |
| etcd down for 5 s | 0.08, 0.02, 0.02, 0.02, 0.02, 0.02 |

## Clocks

[clocks.md](../../docs/clocks.md) explains the pacings, and [against-greedy.md](../clocks/against-greedy.md) has newer figures: at 20,000 rounds/s, for settling, and from real machines. These are from
before the clocks [followed the feeds](../clocks/following-the-feeds.md).

    bench/clocks/real.py drift --rate 10000     # three pairs
    bench/clocks/real.py contention

| Xeon, 30 hops whose speeds differ by 2x | greedy: rounds/s, stalled, centred | elastic | share of greedy's rate |
|---|---|---|---|
| drift | 9,602, 91%, 5% | 9,714, 0.0%, 96% | 1.01 |
| | 10,108, 87%, 8% | 9,830, 0.2%, 91% | 0.97 |
| | 10,021, 87%, 9% | 9,824, 0.1%, 95% | 0.98 |
| and 16 busy loops, on and off every 0.4 s | 9,110, 72%, 25% | 8,718, 1.5%, **82%** | 0.96 |
| | 8,906, 74%, 23% | 8,405, 1.6%, **82%** | 0.94 |
| | 9,287, 72%, 26% | 8,709, 2.0%, **78%** | 0.94 |

"Centred" is the share of samples in which a link held 16 to 48 frames; beside the busy loops it is short of 90%.
**Greedy is faster in five pairs of the six:** there elastic buys its slack with 2 to 6% of the rate. The aim is 0.9 of greedy's.

    bench/clocks/real.py live_chain live_observatory

| EPYC, with logged feeds | pacing | rounds/s | acknowledged to saved, ms: median | 99% |
|---|---|---|---|---|
| chain of 30, fed at 20,000 | elastic | 19,992; 19,943; 19,988 | 9.0; 8.8; 9.1 | 17; 17; 17 |
| | greedy | 19,973; 20,017; 19,981 | 7.8; 9.0; 7.8 | 16; 20; 17 |
| | barrier | 1,855; 1,667; 1,811 | falls behind | |
| 900 nodes, 2 feeds at 10,000 | elastic | 9,980; 9,983; 9,979 | 17.7; 19.2; 18.1 | 27; 29; 48 |
| | greedy | 9,970; 9,970; 9,950 | 18.0; 18.3; 18.3 | 32; 30; 28 |
| | barrier | 301; 311; 312 | falls behind | |

This latency ends with the saving of the first output round that depends on the frame, which is 960 rounds later on the chain and 896 on
the 900 nodes. In a slow run the schedule holds that round back: at 1,000 rounds/s, by arithmetic, for most of a second.

## Sick machines

The correlator on logged feeds, at three quarters of flat out: 17,700 rounds/s on the 16 good machines above (2960319), and 9,500 on the 64 (8a8e103). Each fault struck one machine for 20 s, **once** on each cluster.
Times are seconds from when the launcher began to inflict it, which takes it 0.1 to 0.4 s. "On schedule" is within 0.25 s of the usual lag. "Ack" is the longest that any frame of any feed waited.

| 16 machines | set aside after | longest gap | full rate | on schedule | ack |
|---|---|---|---|---|---|
| aim | | 0.5 | 2 | 10 | 0.25 |
| disk at 40 MiB/s | 0.76 | 0.43 | 1.7 | 2.6 | 0.24 |
| disk at 20 operations a second | 0.74 | 0.52 | 1.1 | 1.9 | 0.36 |
| network at 400 Mbit/s | 0.73 | 1.06 | 1.6 | 3.2 | 1.05 |
| 5% loss | 1.65 | 1.14 | 3.5 | 5.1 | 0.47 |
| 30 ms of delay | not needed | 0.06 | 0 | 0 | 0.26 |
| busy loops, on a machine that had no nodes just then | 3.84, another machine | 0.79 | 4.4 | 7.9 | 0.71 |
| frozen | 0.20 | 0.36 | 0 | 0.6 | 0.43 |
| cut off | 0.23 | 0.67 | 0.8 | 1.7 | 0.68 |
| cut off one way, 1.5 s after a sound machine was set aside | 0.22 | 2.61 | 11.5 | 17.1 | 1.09 |
| power lost | 0.20 | 0.77 | 0.7 | 1.7 | 0.64 |

| 64 machines | set aside after | longest gap | full rate | on schedule | ack |
|---|---|---|---|---|---|
| disk at 40 MiB/s | 1.35 | 0.58 | 1.7 | 2.3 | 0.43 |
| disk at 20 operations a second † | 0.92 | 0.75 | 9.0 | 9.7 | 0.67 |
| network at 400 Mbit/s † | 0.76 | 1.13 | 11.0 | 11.7 | 1.40 |
| 5% loss † | never | 3.28 | 17.4 | 18.1 | 0.68 |
| 30 ms of delay | not needed | 0.02 | 0 | 0 | 0.33 |
| busy loops | not needed | 0.08 | 0 | 0 | 0.42 |
| frozen, on the coordinator | 0.30 | 1.50 | 1.5 | 3.5 | 1.17 |
| cut off † | 0.42 | 0.96 | 1.1 | 1.8 | 0.81 |
| cut off one way | 0.35 | 0.53 | 0.8 | 1.5 | 0.48 |
| power lost | 0.17 | 0.41 | 0 | 0.6 | 0.49 |

† A machine that had not been struck was set aside too, 8 to 20 s in, and the figures include what that cost.

Five minutes on the 64 with no fault inflicted (e7e2268) saved 9,456 rounds/s of 9,500, with **nine rewinds**, where the aim is none, and a longest gap of 1.70 s. Their hosts took up to 1.45 cores of a machine, on average.
99% of frames were acknowledged within 141 ms. Memory on the fullest machine went from 494 to 870 MB, as machines took on second feeds.

What was read on 16 machines, and in the short runs of the new code on 64, matches `tidelock reference`. The two long runs on 64 match it for 148,000 rounds, and each other for all 2,370,000 that both have.

**A sick machine no longer holds the array back for as long as it is sick, but most gaps and waits miss their aims.** Most of a gap comes after the verdict: the lost machine's feed is read back from shards,
4 MB at a time, and a machine that then has two feeds has little to spare for catching up. Machines that we had not struck were set aside twice in the run on 16, five times on 64, and once in two minutes flat out.
[The journal](../recovery/stragglers.md) has what was tried.

## Real machines

Small cloud machines (EPYC) with a round trip of 1 to 2 ms. Their traffic goes through tunnels that use the machines'
own cores, and their processors differ by up to 2x, so only figures from the same cluster can be compared. Agents had `--direct-io`.
One more machine, of 8 cores, had etcd, the reader and an agent with `--coordinate-only`; it counts in `N`.

**The run on 600 machines has not been made.** We asked for that many twice, and could not have them. The largest run was on 300.

### Graph tier: all 900 nodes

    bench/throughput.py observatory --etcd URL --key KEY --machines N --pacing elastic --bound B --rounds ROUNDS

| machines, rounds | bound | Tidelock | bare | ratio of means |
|---|---|---|---|---|
| 8 of 4 cores, 40,000 | 64 | 17,614; 16,422 | 9,746; 8,947 | 1.8 |
| | 256 | 15,688; 15,202 | 10,036; 7,056 | 1.8 |
| 64 of 1 core, 30,000 | 64 | 4,200; 4,409 | 1,714; 1,791 | 2.5 |
| | 256 | 4,529; 4,207 | 2,303; 2,198 | 1.9 |
| 300 of 1 core, 25,000 | 64 | 4,204; 4,881 | 3,733; 3,287 | 1.3 |
| | 256 | 4,649; 4,907 | 4,699; 4,488 | 1.0 |

These runs last only 2 to 7 s, as bare's do. The graph started in 0.6 to 2.0 s. On the 64, greedy pacing gave 4,537 and 4,539. Much of the lead over bare is
[placement](../frames/placement.md), since bare cuts a depth-first order into equal parts.

**None reaches 20,000 rounds/s.** A sector has seven links, which at that rate are 4.6 Gbit/s through one machine, and a machine of one core
spends most of it on its tunnel: [the journal](../frames/what-limits-small-machines.md) has the profile. So more such machines cannot help much, and we
expect 600 to run as 300 do; that is an extrapolation.

**The 300 were much slower than another 300 were at [an earlier commit](../frames/what-limits-small-machines.md#the-same-programme-on-other-clusters-at-9e1ffa0),
though bare was not.** The slowest machine sets the rate, so it may be the draw of machines. We have not ruled out the code.

### Live tier

    bench/throughput.py "observatory --feeds F --live" --etcd URL --key KEY --machines N --pacing elastic --bound 256 --gaps 0.2 [--rate R]

| machines | logged feeds | flat out, one run | its gaps over 0.2 s | etcd requests/s at 500 and 2,000 rounds/s |
|---|---|---|---|---|
| 8 | 8 | 32,381 | none | 26; 25 |
| 64 | 64 | 3,572 | 7, up to 0.42 s | 49; 52 |
| 300 | all 512 | 2,457 | 7, up to 0.32 s | 41; 41 |

etcd's load does not grow with the rate. The run on 64 at 2,000 was cut off by our own time limit before its bytes had been checked.

### Failures under those feeds, at 2,000 rounds/s

One run at each size, of 50 or 60 s, with six rewinds and every byte right. Each cell has the longest gap in the output, and then how long
after the rewind every node was back where it had been, in seconds. A dash is no gap of 0.2 s.

| machines | node killed | machine frozen 3 s | its return | cut off 5 s | its return | destroyed |
|---|---|---|---|---|---|---|
| 8 | – / 0.26 | 0.23 / 0.42 | – / 0.25 | 0.37 / 0.52 | 0.30 / 0.35 | 0.44 / 0.70 |
| 64 | – / 0.75 | 0.26 / 1.02 | – / 0.87 | 0.32 / 0.60 | 0.28 / 1.00 | 0.45 / 1.68 |
| 299 | 0.33 / 1.16 | 0.84 / 2.68 | 0.35 / 0.97 | 0.96 / 0.97 | 0.68 / 1.27 | **2.28** / 2.20 |

**On the largest cluster the gaps are longer, and the run fell behind, at 1,808 rounds/s.** It was asked for four fifths of all that it could do, and so had little
to catch up with. These runs cannot separate that from its size, so they do not show that gaps are independent of size. An earlier run there, of 70 s with the same faults,
ended on schedule and was back within 0.97 to 2.94 s of each rewind. Our time limit cut off the check of its bytes, and its gaps were lost with it.

Many gaps are shorter than the half second that it takes to notice a silent machine. Each link here holds 64 ms of frames, so the nodes
beyond a failure go on for a while. With shorter delays or a higher rate, expect the [soak's](#soak-tier) 0.6 s or more.

The independent checker also ran on 8 such machines, through power cuts and partitions: see its results (`checker/HISTORY.md`).
There, losing a machine stopped the output for up to 1.4 s, and for up to 2.9 s when it came just after other failures.

## What the fixes from c29404f to 66fdb0d cost

A right answer was put before everything else. Each bug's journal entry has its cost; these are the largest.

- **Speed.** Every connection is encrypted. On one idle EPYC of 32 cores, `bench/throughput.py observatory live8 --pacing elastic` was run at c29404f and after the first half of the fixes, in turn.
  The 900 processes made 16,502, 16,396 and 15,465 rounds/s before, and 13,812, 14,164 and 14,154 after: **14% fewer.** Eight logged feeds made 29,047, 31,993 and 29,308 before, and 27,280, 27,168 and 28,517 after: 7% fewer.
  The second half was measured against the first in the same way. The 900 processes made 14,219, 14,112 and 14,093 before, and 13,283, 13,898 and 13,779 after: another 2% fewer.
  The eight feeds made 27,800, 28,951 and 29,598 before, and 28,595, 30,367 and 27,382 after, which is within the noise. Later fixes, which leave the path of a frame alone, were not measured.
- **Availability.** If a cluster loses its power and etcd, and one machine stays off, no run takes input until it is started or forgotten
  ([123](../bugs/123-recover-trusts-an-old-disk.md), 305, 581, 935). A damaged file of marks can hold a coded feed up in the same way (956). A coded acknowledgement waits up to 10 ms for its slowest member, and takes a second sync while one lags (586).
  After a power cut, a feed on four whole copies waits for an absent member, and a coded feed may wait if two are absent (586, 709).
  With only two of five or more machines up, the feeds wait for a third ([760](../bugs/760-two-of-five-acknowledge-on-two-disks.md)).
  A lost packet holds its feed up until the standby has answered (369). The status of a stopped folder reads its logs back (542). A drain reads its segments back, and waits for a standby that gets packets. With `--retain`, a feed waits before the disks are full.
  A new schedule waits up to 15 s for outputs to be sealed (815). A change of command gives a receiver that says nothing 10 s (985). An export of a whole run exits 1 while its first checkpoint may be on an absent machine (818).
  A new `feed` waits while there is no coordinator.
- **Formats.** The wire, etcd's records and the folders have new versions. Archives of every earlier version still audit. Earlier releases cannot audit one whose output begins after its checkpoint (940).
  New runs with a delay `rate`, or with few channels, have other bits than before, since their arithmetic was wrong.

## Real machines, from 3c5bf2ec to 3f9b21ff

### 64 antennas on 75 machines

These are of 3f9b21ff, in turn with release 0327ea23 on one cluster, with nothing declared and antennas that move with their heads. Each counts 25 s, after 15 s of warm-up.
[The journal](balancing-on-real-machines.md) has the runs of other builds, and of fixed senders.

| | now | 0327ea23 | bare |
|---|---|---|---|
| flat out | 25,181; 24,122; 20,428 | 20,124; 15,483; 20,026; 22,067; 17,078 | 26,191; 21,680; 24,407; 25,927; 25,289 |
| the longest gap in those, s | 0.33; 0.35; 0.33 | 0.51; 0.62; 0.38; 0.28; 0.53 | |
| asked for 20,000 | 19,913 | 16,627, and 5.4 s behind | |
| then 99% of rounds reach the reader within, s | 3.7 | 8.5 | |
| the same with `--latency 1.5`; with `0.5` | 1.8; 0.86 | | |

Five minutes at 18,600 saved 18,603. One machine lost its power, and later a rack of seven. The longest gap was 0.73 s; the run fell up to 3.7 s behind, and ended 0.39 s behind.
It was back on schedule 5 s after the first fault, and 18 s after the second. Once, a machine that had slowed by itself was relieved of its nodes.

The sections below are of older commits, with fixed senders, and the bare program there had a fifth of Tidelock's slack.

### Flat out

The two took turns, and Tidelock's runs count 14 s each. Those on 150 machines are of d78cf541. Those on 499, here and below, are of 6e3b8f30, and the rest of 3c5bf2ec; neither of those relieved a slow machine.

| machines | antennas | Tidelock | bare | ratio of medians | longest gap at the reader, s |
|---|---|---|---|---|---|
| 19 | 16 | 38,765; 26,135; 28,141 | 44,459; 41,934; 49,381 | **0.63** | 0.19; 0.27; 0.24 |
| 75 | 64 | 22,764; 29,259; 29,660 | 16,938; 28,368; 33,491 | 1.03 | 0.29; 0.29; 0.29 |
| 150 | 128 | 24,764; 20,497; 20,050 | 18,751; 23,467 | 0.97 | 0.28; 0.27; 0.22 |
| 499 | 428 | 11,212; 14,957; 14,074 | 10,950; 14,168; 18,043 | 0.99 | 0.36; 0.54; 0.34 |

On 150 the bare program's second run made no progress. Against the median of all five that it finished on those machines, the ratio is **0.87.**
Turn by turn the ratio from 75 machines up was 0.78 to 1.34. A slightly earlier commit had [only 0.58](faults-on-real-machines.md#flat-out-on-75) on 75 other machines, of which a few were very slow.
Asked for 30,000, 3c5bf2ec saved 20,733 on 150 machines.

### What real time would take

**The 499 cannot carry real time, even for the bare program.** Scaled from what the median one used at 14,074 rounds/s, a machine would need:

| | at 14,074 | in real time | with a quarter to spare |
|---|---|---|---|
| network, Gbit/s each way | 1.1, and the busiest 1.3 | 1.6 to 1.9 | 2.4 |
| synced writes, MB/s, worked out from the code's width | 71 | 101 | 126 |
| cores, with the tunnels' and the kernel's 1.1 of those measured | 1.9 | 2.7 | 3.4 |

### Three minutes of faults on 499 machines

Asked for 10,000, which is 0.7 of the bare program's median, they saved 9,696. The links alone then add 6 s of latency. The fullest machine had 1.7 GB, and 2.0 after the rack was lost. Times are in seconds.

| fault | longest gap in the output | nodes that went back, of 1,243 | until they were back | longest pause in a feed's acknowledgements |
|---|---|---|---|---|
| a node frozen for 3 s | 0.12 | none | | 1.1 |
| a node killed | 0.04 | 2 | 1.0 | 2.8 |
| a machine loses its power, and stays off | 1.88 | 4 | 5.0 | 2.9 |
| so does a rack of 19 | 2.94 | 114 | 7.8 | 3.4 |

No sound machine was taken for dead. But from the second minute on, one feed or another was late because its machine or path had slowed by itself, and none was moved.
That had used up the links' slack before the last two faults, and is in every figure of the last column. **The run fell up to 10.8 s behind, and ended 6.0 s behind.**
With the 20 machines still off, an audit of the last 40,000 rounds found them identical in 12.7 s. [An earlier commit collapsed](the-whole-array.md) in the same trial.

### Five minutes with no fault inflicted

On the 150, at 0fcd699d, asked for 16,700, which is 0.7 of the bare program's median:

| saved | longest gap | behind the antennas | ticks stalled | samples centred | acknowledged | memory on the fullest machine |
|---|---|---|---|---|---|---|
| 16,622 | 0.26 s | median 0.34 s, and **at worst 2.78** | 0.2% | 97% | median 30 ms, 99% within 95 | from 1,331 MB to 1,523 |

Nine times a machine slowed by itself and was set aside, and two or three nodes went back. The campaign's antennas stay on such machines, and their late feeds are what put the run behind.
The links are sized for 20,000 rounds/s, so at this rate a sample takes **3.9 s** from its antenna to the reader. That latency is what hides the faults below.

### Ten faults on 150 machines

One run of d78cf541 at the same rate, with a fault every 15 to 20 s. It saved 16,481. Where a machine that was struck headed a feed, its antenna was on another. Times are in seconds.

| fault | longest gap in the output | nodes that went back, of 385 | until they were back | longest wait for an acknowledgement |
|---|---|---|---|---|
| a node killed | under 0.2 | 2 | 0.3 | under 0.8 |
| a machine frozen for 3 s | under 0.2 | 3 | 0.9 | 1.2 |
| power lost, on what happened to be the output's machine | 0.67 | 2 | 1.1 | under 0.8 |
| cut off | under 0.2 | 3 | 1.1 | 1.3 |
| a disk at 40 MiB/s | under 0.2 | none | | under 0.8 |
| a network at 400 Mbit/s | **0.30** | 1, and **3 on a sound peer** that was blamed first | 1.5 | under 0.8 |
| 5% loss | under 0.2 | none | | under 0.8 |
| the coordinator frozen for 5 s | under 0.2 | none | | under 0.8 |
| the output's machine frozen for 3 s | 0.44 | 2 | 1.5 | 0.9 |
| a rack of ten loses its power | 0.58 | 23 | 2.2 | **2.8** |

Four more machines slowed around the loss of the rack, and were set aside. Their feeds waited up to 4.2 s, and **the run ended 2.9 s behind.** [The journal](../recovery/two-readings-of-the-clock.md) has two more such runs.

## On one host, from 66fdb0d on

All agents were on one virtual machine of 32 EPYC cores and one disk, whose host had other tenants. Where 66fdb0d is given, the two took turns. Rows with no command come from checks that are not part of this repository.

| what | now | 66fdb0d | commit | command |
|---|---|---|---|---|
| cores for one antenna in real time, with 4 antennas' packets on 10 machines | 1.24; 1.19; 1.26 | 2.20; 2.29; 2.35 | bf7141cf | |
| one machine heads 16 feeds, with disks in memory: rounds/s | 36,635 | | c6743d29 | |
| 4 feeds at 20,000 rounds/s: ms within which 99% are acknowledged | 56; 119; 53 | 49; 49; 69 | bf7141cf | `bench/latency.py --seconds 6` |
| logged feeds, over what plain writers sync: 8 feeds; 512 | 0.93; 1.54 | | c6743d29 | |
| the longest gap behind deep links, through failures | 0.01 s | | 4c9101b7 | |
| the same behind shallow links, when a machine is lost | 0.24 s | | 4c9101b7 | |
| a node frozen for 3 s behind shallow links: back on schedule after | 4.0; 9.9; 10.3 s, and 2.8 on another host | | 4c9101b7, c6743d29 | |
| a machine that runs 20 ms in every 220, behind shallow links: behind schedule from 4 s on, for three victims | 0.04; 0.05; 0.08 s, but 0.05; 2.50; 2.61 on another host | 0.00 for each | c6743d29, 4c9101b7 | |
| 900 processes on 8 machines, over a bare program's links; the gap when some are killed | 1.52; 0.14 s | | c6743d29, 4c9101b7 | |
| the repair of a machine's 0.5 GB: s | 1.54; 1.50; 1.53 | 4.04; 3.96; 3.86 | bf7141cf | `bench/afterwards.py --rounds 400000`, in memory |
| the same: core-seconds a GB | 17.1; 17.6; 17.5 | 18.6; 18.4; 18.4 | bf7141cf | the same |
| a replay of those rounds: s | 2.92; 3.03; 3.02 | 3.47; 3.39; 3.58 | bf7141cf | the same |
| states of 200 MB: the gap for a node killed; two; a machine killed; one frozen | 0.26; 0.46; 0.61; 0.92 s | | 1d6e62f1 | `bench/large_state.py --seconds 3 --apart-s 4` |

[The correlator's page](../../docs/correlator.md#how-fast-it-is) has its stages and `ms`, and [the digitisers'](../../docs/digitisers.md#how-fast-it-is) has the receiver.
In [an hour with a fault and an audit each minute](../testing/an-hour-of-faults.md), memory, descriptors and disk stayed flat.
