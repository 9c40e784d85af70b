# Links rest low, and every period follows from the latency

**The problem.** A sample took over 3 s to reach the reader, since every link rested at its delay. The delays are deep so that one machine's stumble holds up no other, but that needs only a deep bound.
And a run that waited 3 s still paid for batches of 16 ms.

## Leads

A link holds `delay + its writer's round - its reader's`. So to rest low, a reader's rounds must come due earlier than its writer's. That lead is a shortest path, as a cut's offset is, over what each link gives up (`clock/rest`).
The path also runs against the links, so that a shallow link beside the deep ones is neither drained nor filled.

| how the links share the latency | |
|---|---|
| each rests at one level, found by bisection | Sixteen shortest paths over 300,000 links, on every agent at every rewind. Not built. |
| **each keeps the same share of its delay, and at least 16 ms** | One. A long chain can miss a low figure, by those 16 ms. |
| shallow links | Their latency is as low, but stumbles add up: 5.18 s against 0.68 in a prototype. They also change the bytes. |

"No node runs a round that is not due" was relied on in four places, which now add the lead: a new coordinator's schedule, the ceiling on an abandoned output, the turns of mending, and the pace of re-runs.
Without the first, each new coordinator would have moved the schedule on by the lead.

A trunk gathers for at most a quarter of what the link rests with, but keeps the window of its whole delay. The patience with a silent machine still follows from the delays: a shorter one would buy a shorter gap with more rewinds.

## What it gives

Four antennas at 20,000 rounds/s on ten agents of one idle host of 32 cores. Three runs each, in turn; in seconds. All six had the same digest of 400,000 rounds.

| | by default: latest round | longest gap | `--latency 0.5`: latest round | longest gap |
|---|---|---|---|---|
| all well (medians: 3.12 to 3.14, and 0.39 to 0.41) | 3.14 to 3.19 | 0.03 to 0.04 | 0.45 to 0.48 | 0.04 to 0.07 |
| an engine is frozen for 1 s | 3.14 to 3.18 | 0.03 to 0.04 | 1.28 to 1.37 | 0.88 to 0.91 |
| one engine or another is always frozen, for 0.4 s | 3.18 to 3.23 | 0.04 to 0.08 | 0.70 to 0.76 | 0.29 to 0.30 |
| an engine is killed | 3.15 to 3.35 | 0.04 to 0.07 | 0.43 to 0.44 | 0.04 |
| its agent is killed, and stays away | 3.19 to 3.34 | 0.05 to 0.08 | 0.45 to 0.53 | 0.05 to 0.14 |

An antenna took 0.89, 1.10 and 1.06 cores by default, and 1.07, 1.08 and 1.13 at 0.5 s. On a host with over four runnable processes for each core, one run had a median of 0.56 s, and 0.93 at worst.

It is not the default, since the rate has yet to be shown to hold with it on many machines.

## Periods

One factor from 1 to 4 follows from the time in the links (`clock/periods`). A run that names no latency is given its graph's own when it is submitted, so a deep correlator has 4, and a shallow graph keeps 1.
So does a run with no schedule, and one that an earlier release submitted.

Cores for an antenna, for eight on ten agents of an idle host with AVX2 and no VAES. The receivers are not counted. Three runs each, in turn; during the first the host was short of cores.

| | runs | gain by itself, in the last two |
|---|---|---|
| factor 1 | 1.27, 1.05, 1.13 | |
| only batches of 64 ms | 1.18, 0.90, 0.94 | 0.15, 0.20 |
| only trunks' messages of 512 KB | 1.25, 1.00, 1.09 | 0.05, 0.05 |
| those, and ticks of 16 ms for nodes and collectors | 1.24, 0.91, 0.88 | none that can be told from noise; the engines take 0.01 less |
| and three ticks to a link's slack, not eight | 1.10, 0.84, 0.93 | the same. Not kept. |
| or, with reports every 100 ms and cuts every 0.8 s | 0.75, 0.82, 0.79 | 0.09. Not kept. |

Reports belong to the cluster and not to a run, and every failure is noticed by them. Cuts were not timed apart, and rarer ones need longer histories. Both are left as they were.

What is left is mostly paid by the byte. Of the agents' time, 23% is AES-GCM, 11% their own copies, 10% the kernel's and 3% checksums. The aim of 0.5 cores is missed.
One of those copies is from the receiver's ring. To append from there would need the ring's blocks pinned until they are acknowledged, and has not been tried.

## The flagger

A cell's three sums are packed into one word, so one vector is added up and not three. Microseconds for a round of 128 channels, with short windows, on a busy host:

| | three runs |
|---|---|
| before | 7.2, 6.8, 7.7 |
| a plain loop under each instruction set, which GCC 12 did not vectorise | 5.6 to 7.0 |
| vectors: AVX-512 | 2.8, 3.6, 2.6 |
| AVX2 | 3.7, 3.7, 5.1 |
| neither | 7.3, 8.4, 9.2 |

That is 0.07 to 0.09 cores for an antenna whose flagger is on. What remains is the verdict on each channel, which would need the window stored by field.

## A wrong guess

That a low latency made the coordinator set machines aside for stumbles of 0.7 s. The test asked for status during each, which waited for the paused machine, and so drew the pause out to 0.87 s.

## The periods in full

A checkpoint copies each node's state to the memory of a machine in another rack, and among twelve machines or more a small state to a third.
That happens every 150 ms, or an eighth of the run's latency up to 0.6 s; less often if it would be over 200 MB/s for a node or 600 for a host, if the copies fall behind, or if the delays add up to several seconds.
Checkpoints also go to two disks, or three among five machines or more, and to one more with `--retain` or for a guest, every 0.2 s, or a quarter of the latency up to 0.8 s, but never so often that one node costs a disk more than 50 MB/s, or a host's nodes 150.

The frames that circulate in a feedback loop are in every checkpoint, so deep loops have checkpoints less often: 40 MB a second, and at least every 4 s.

Many thin links want more. Frames of less than 4 KB wait to fill a message, for at most a quarter of their `delay`, and credits
for a quarter of `bound - delay`. So a pair of machines needs at least `4 × rate / delay` messages a second each way, set by the
shallowest link between them. At 20,000 rounds/s, delay 2,048 and bound 4,096 make that about 40.
The wait is at most 2 ms for each machine that this one has links with, and 40 ms in all. `bench/links.py` measures the cost.

How a run's `--latency` is spent:

- The links get half of the figure, or all but 0.25 s if that is more. Each keeps 16 ms of frames, so a long chain may miss a low figure.
- The figure counts from when a frame reaches its log. It assumes disks that sync within tens of milliseconds. A late feed adds its lateness.
- Batches of input are an eighth of it, from 16 to 64 ms, and ticks and messages grow with them. Above 0.5 s, batches of output grow from 8 to 32 ms, and checkpoints become up to four times rarer. So a lower latency takes more processor time.
