# Where the time goes

## The questions

On 75 real machines the job made 24,000 rounds/s with a third of every machine idle, and under its network's measured speed. What do the machines wait for?
One host cannot say, since its network is memory. And the whole array had never been run: what holds 512 antennas, where each machine talks to 498 others?

## How it is counted

Flat out, on cloud machines of 4 cores whose network is a tunnel on those cores. No more than 500 can be had, so the 512 antennas had 499 machines and not 600. Speeds vary from run to run, and processors by a factor of two.
Every byte that any run here read was checked afterwards. The job is every round of the sky that reached the reader. `campaign times` makes the table from what each machine and `status` said once or twice a second.
A phase has finished when it has done its part for the last of those rounds. The antennas go on meanwhile, and no machine can be more than about 72,000 rounds ahead of another, so a tail is never longer than that.

**The limit** is the network's. An antenna's round sends nine shards of an eighth, and its spectra once, both packed to 0.77: 54 kbit. Each machine's speed is what the bare program moved while all sent at once.
*Pooled* is all that speed over all those bits. But a feed has one head, so *whole feeds* is the best that any placement could do. Arithmetic needs under a core on every machine, and the disks a third of their time.

## The first table

| | 512 antennas on 499 | 64 on 75 |
|---|---|---|
| the job | 277,297 rounds in **39.1 s** | 555,154 in **25.3 s** |
| a machine's Gbit/s: the median; the worst | 1.43; 0.61 | 2.59; 0.55 |
| the limit: pooled; with whole feeds | 10.8 s; **18.6 s**, as 13 of the fastest must head two | 9.9 s; **12.9 s** |
| *half had finished; 90%; the last, in s* | | |
| logs | 35.2; 35.4; **38.3** | 22.4; 23.0; 23.6 |
| filter banks | 35.3; 35.4; **38.3** | 22.7; 23.2; **24.6** |
| engines | 38.5; 38.7; 38.9 | 24.7; 24.8; 25.0 |
| outputs | 39.0; 39.1; 39.1 | 25.3 |
| *of a machine's 4 cores* | | |
| computing: filter bank and engine | 0.10 | 0.28 |
| sending: the tunnel and the kernel's workers | **1.01** | **1.22** |
| sending: the relay | 0.11 | 0.24 |
| the logs: coding, ciphers, sockets | 0.19 | 0.58 |
| writing to the disk, which has a request under way for | 0.11; 29% of the time | 0.14; 39% |
| taken by the host: the median; the worst | 0.16; **2.43** | 0.17; 0.5 among those with a feed |
| idle: the median; on the last machines | **2.04**; 0.5 to 0.8 | 1.06; 0.5 to 0.9 |
| packets sent a second, for Gbit/s | 4,400 for 0.54 | 5,400 for 1.52 |
| *what nodes waited for* | | |
| filter banks: room in a link; their clock; their feed; nothing | 49%; 22%; 16%; 13% | 34%; 9%; 17%; 39% |
| engines: some filter bank; their clock; nothing | 78%; 13%; 9% | 63%; 8%; 29% |
| why the last were last | **Slower machines.** Seven of the last eight logs were on machines that had lost 1.0 to 2.4 cores, and one of those was the last for 20 s. For 6 s it was one with more work: two feeds and an engine. | No one cause. They had lost 0.3 cores and were 3.1 busy. The slow machines had been given no work. |

The left is of the build that first gave a flat-out run long batches. It saved 5,944 rounds/s in its last 20 s, and the run before it 5,232, with three rewinds.
The bare program gave no figure there: once it made no progress, and once it stood for 11.7 s of 12. The right is the best of the runs below.

**So they are two problems.** Among 75 the machines are busy, and each needs less to do. Among 499 it is the tail: half of every machine is idle, and ten or so set the pace.
With no machine to spare, the slow ones keep their feeds. What else they carry is mostly packets, and we had not expected that: **a tunnel costs nearly the same at 0.54 Gbit/s as at 1.52.**
A trunk held its frames for as long as 7,000 rounds *should* take, 0.35 s. At a third of the rate its messages had 14 KB, and it sent as many as ever: with TCP's acknowledgements, 3,500 of the 4,400 packets. So falling behind brought a slow machine no relief.

## What was tried on 75

One cluster, 15 or 20 s counted, in this order. The bare program made 28,358 and 30,215.

| | rounds/s | µs of the median machine's cores for a round |
|---|---|---|
| 2dbc457c | 20,080; 18,787; 14,449; 21,124; 20,959 | 135; not read; 157; 130; 129 |
| no clocks (`--pacing greedy`) | 18,098 | 133 |
| logs in memory | 12,367 | 153 |
| cubic, and not BBR | 21,075 | 126 |
| **batches, ticks and messages four times as long,** as a run on schedule has them | 23,301 | 117 |
| and trunks' messages of 300 KB | 22,536; 20,554 | 122; 121 |
| eight times as long, and 400 KB | 23,796 | 114 |

The three slow runs each had a rewind, for a machine that lost 1.7 to 2.3 cores under way. So they say nothing of the change that they were to test, except that it is no cure for that.
Only the longer batches were kept. We had guessed that the clocks were the limit, since 62% of the input nodes waited for them; but a node that keeps pace waits for its clock between any two ticks.

## Fuller messages, and the second table

A deep trunk among many now waits for all its rounds while they still come, and answers a message with its own if that is half full. The first version waited for a quarter of the link, whatever the trunk's own limit;
the simulator showed that this ate the slack of a run that was on schedule.

Do fuller messages cut the packets at full size, and does the balancer hold there? Only hundreds of machines have trunks that thin. And what does the array make at the user's ratio, with a machine in seven to spare?

The second cluster was an even one: 1.32 to 2.2 Gbit/s, with a median of 1.63, and little taken by the hosts. Each column is one run, in this order. Most of its processors had only AVX2.

| | 512, db2433d7 | 512, the first table's build | 428, db2433d7 |
|---|---|---|---|
| rounds/s in the last 18 s; rewinds | 7,360; 3 | 9,917; 0 | 11,880; 1 |
| the job | 230,665 in **32.8 s** | 297,818 in **33.5 s** | 387,790 in **34.0 s** |
| the limit: pooled; with whole feeds | 7.8 s; about 14 | 10.1 s; about 18 | 11.0 s; 13.6 s |
| *half had finished; 90%; the last, in s* | | | |
| logs | 26.7; 26.7; 27.9 | 27.8; 27.9; 28.7 | 32.9; 33.2; 33.3 |
| filter banks | 26.7; 26.7; **30.8** | 28.6; 28.7; 30.2 | 32.9; 33.2; 33.6 |
| engines | 31.4; 31.5; 32.5 | 30.7; 30.8; **33.4** | 33.8; 33.8; 33.9 |
| outputs | 32.7; 32.8; 32.8 | 31.3; 33.5; 33.5 | 34.0 |
| *of a machine's 4 cores* | | | |
| computing | 0.39 | 0.50 | 0.38 |
| sending: the tunnel; the relay | 0.94; 0.15 | 1.09; 0.17 | 0.97; 0.16 |
| the logs | 0.26 | 0.30 | 0.25 |
| writing to the disk, which has a request under way for | 0.08; 25% | 0.10; 27% | 0.07; 21% |
| idle | 1.94 | 1.57 | 1.86 |
| packets sent a second, for Gbit/s | 4,110 for 0.59 | 4,600 for 0.73 | 4,240 for 0.80 |
| filter banks waited for: room; their clock; their feed | 4%; 60%; 12% | 5%; 70%; 1% | 3%; 38%; 42% |
| engines waited for: input; their clock; nothing | 32%; 31%; 37% | 15%; 35%; 50% | 39%; 21%; 37% |
| why the last were last | **More work, and moves.** 118 machines headed two feeds, and 57 had three engines. | **A slower machine,** whose engine could run 81% of the time. The clocks kept to it. | **Waiting for others.** No machine was under 0.9 idle. |

- **The fuller messages are not shown to gain anything.** We had worked out 2,500 packets a second at this rate. The two builds sent 18 and 20 KB a packet on the same graph, and the new one 24 with 428 antennas.
  The first column's moves and repairs spoil the comparison, and no socket was read on this cluster. They stay, since they are right in the unit tests and cost nothing on 75; what else ends the gathering is the first thing to look for.
- **The first placement was wrong.** Probably the 1.4 s in which a new cluster measures itself fell while its tunnels were still waking: the same build placed 428 evenly two minutes later. The balancer then moved up to 14 nodes at a time, and each move took 4 to 6 s to make up.
- **An engine is one thread, and at 512 antennas that is a limit.** With AVX2 the median could make 32,000 rounds/s, but the slowest 17,000, and less while it shares its cores with the tunnel. The account prices it by the processor of whoever submits.
- **With 428, an output or its reader held the antennas back.** For ten seconds every feed stood at what the campaign allowed, while the graph ran dry. It kept only one reader's times, so we cannot say which; it now keeps all.
  One machine reads all outputs, and in every run the others had 8 to 13 MB queued for it.

## The balancer on 75

In turn on one cluster, with the bare program at 17,441, 22,296 and 29,181:

| | rounds/s | rewinds | µs of the median machine's cores for a round |
|---|---|---|---|
| 0327ea23 | 8,264; 17,994; 14,084 | 2; 3; 3 | 151; 126; 137 |
| long batches, [narrow shards](narrow-shards-and-rarer-syncs.md) and fuller messages | 21,372; 21,766; 26,498 | 1; 0; 0 | 113; 112; 106 |
| and the balancer: db2433d7 | 21,546; 21,076; 28,547 | 2; 3; 2 | 113; 117; 103 |

So flat out the balancer gained nothing that shows. On a schedule it once did harm: it moved 14 nodes to save 6%, and the run fell 5 s behind. Its price for a move does not grow with the nodes that go back.
Asked for 20,000 for 40 s, it saved 19,999, with a longest gap of 0.18 s and 3.6 s from antenna to reader (99%: 3.8). With `--latency 0.5` that was 0.75 s (99%: 1.85).
Five minutes at 17,200, through a lost machine and a lost rack, had a gap of 1.34 s, fell at worst 5.8 s behind, and ended 0.81 behind. [Later runs](four-faults-on-real-machines.md) found other causes than the moves.
Low latency held the schedule, but every such move was then a gap at the reader, of up to 1.0 s. At 512 antennas it would also make the trunks' messages a sixth as long. So it is not the default.

## What stands in the way

With whole feeds, those 75 networks allow 45,000 rounds/s: 1.6 times the best run, and 2.1 times the median. On 499 the jobs took 1.9 to 2.5 times their limit.

- **Among 75, cores.** The last machines are 85% busy. Of 110 µs a round, the tunnel takes 50 and the arithmetic 12. No function of ours has over 2% of a machine.
- **Among 499, the slowest machine,** since neither a feed nor an engine can be divided, and a move costs seconds. With 512 on 499, the network allows about 17,000 to any design that keeps feeds whole.
- **Every sample crosses the network twice,** as shards and as spectra. If engines took turns by long blocks of time, with their own filter banks, the shards could be sent to where they are used, and once. That is another graph and another log, and was not built.
