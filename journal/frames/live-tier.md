# The live tier on one host: the disk is the limit, and deleting is what stalls it

**The problem.** Logged feeds should reach 0.7 of what the disk can sync, and at 20,000 rounds/s with 4 feeds 99% of frames
should be acknowledged within 50 ms. The log's windows and batch sizes were guesses, and an agent's main thread had been
seen at 90% of a core, so we expected to be tuning those.

All figures here are from a busy 32-core virtual machine (load 70 to 130), with 8 agents on one disk: ext4, mounted with
`discard`. A soak test with a retention setting wrote another 330 MB/s to that disk throughout. The figures without it are in
[the figures of the time](../frames/earlier-figures.md).

## The guess was wrong

Untuned, 8 feeds wrote 1,586 MB/s and 512 feeds 2,191 MB/s, just after eight plain writers of synced 1 MiB blocks had
reached 1,454. The busiest main thread used 27% of a core with 8 feeds and 46% with 512. With the folders on tmpfs, a frame
was acknowledged in 1.0 ms at the median and 6.6 ms at the 99th percentile. So the protocol is not the limit, and we left
the windows, the batches and the number of writer threads alone.

On the disk the median was 6 to 7 ms, but the 99th percentile was 144 to 166 ms, and 462 and 737 ms in two runs when other
work had the disk as well. `--direct-io` did not help: 197, 550 and 758 ms.

## Where the tail came from

We sampled the block device's counters every 50 ms. Every 2 s, writes fell from 1,400 MB/s to almost nothing for 150 ms,
while 500 to 770 MB were discarded. That was the soak test trimming its logs: the plan moves every log's start at once,
every agent unlinks whole 64 MiB files, and this disk does little else until it has discarded them. So any observation with
`--retain` does the same to itself.

The first remedy unlinked the file and then shortened it in steps of 4 MiB, on a thread of its own.
With 2 feeds and `--retain 20000`, and the soak test's own stalls still in every figure:

| how a file is freed | 99% acknowledged within, ms |
|---|---|
| all at once | 293, 385, 303 |
| 10 ms between steps, less when over 4 removals wait | 175, 341 |
| **25 ms between steps, less as a removal's wait nears 4 s** | 153, 147 |

The first rule still discarded 2 GB/s, probably because small checkpoint files queue behind the large ones and count as
a backlog. The second looks at time alone, and reaches the floor that the soak test set. The price is that
space comes back up to about 4 s later. Once the soak test had ended, one run of each gave 298 ms for freeing at once, and 23 ms
for the steps.

## Reusing files instead of freeing them

With 4 feeds that was not enough: 99% took 138 ms in one run. The disk writes 1 GB/s and discards as much, and each takes
about half of its time. `experiments/linux/reuse.cpp` has 12 logs and nothing else. Each figure is one run on the shared host:

| an old file is | 99% synced within, ms: 1.0 GB/s | 1.3 GB/s | 1.6 GB/s |
|---|---|---|---|
| kept | | 17 | |
| freed in steps | 27 | 25 | 549 |
| zeroed with `fallocate`, and reused | 202 | 160 | 303 |
| overwritten as it is | 16 | 11 | 24 |

We had hoped for zeroing, since it keeps what recovery relies on: a sector that a write missed reads as zeros
([log-on-disk.md](log-on-disk.md)). But the device's counters showed that this kernel discards a zeroed range too, all at once.

Overwriting wins clearly, and we did not take it. A stale record fails its checksum, which covers its place. But a record
torn across stale bytes looks just like one that was acknowledged and has decayed, and a file's size would no longer say
where the log ends. Either a power cut would report losses that never happened, or real ones would pass in silence. It
would take a format with a stamp in every sector. Mounting without `discard` should have the same effect for nothing; we
could not try that here.

So freeing was made even instead. Trimming comes every 2 s, and the discards still swung between 110 and 1,280 MB/s.
`RemovalPace` now frees 9 bytes for every 8 that are written, 2 MiB at a time. With 4 feeds and `--retain 20000`, 99% in ms:

| | acknowledged | from there to saved |
|---|---|---|
| shared host, 10 s, paced by the clock | 24, 28 | 21, 47 |
| in turn with those, paced by the writes | 17, 31 | 14, 58 |
| a quiet EPYC host, 20 s, paced by the writes | 16, **88**, 22 | 11, 91, 18 |

The first two rows do not differ by more than their noise. We keep the new rule because it also spreads out a backlog,
which the old one let go after 4 s. One run of the three on the quiet host missed the aim of 50 ms. We have no counters from that run. The disk has other
tenants, and this load leaves it little slack.

That rule had a flaw, which a test of large states found by failing once. It let no credit build up, so one write of a 49 MB checkpoint paid for only
a step or two, and old checkpoints were freed more slowly than new ones came. In 20 s one machine went from 3 files to 10. Now all that is written after a
removal was asked for pays for it, and the same run stays between 2 and 4 files.

## The tail at a later commit

At commit 9e1ffa0, on the quiet Xeon, 4 feeds had 99% acknowledged in 17, 17 and **70** ms, and with `--retain 20000` in 30, 31 and 47. We did not trace the miss.
The same six runs at d872710 gave 13 to 19 ms. The disk has other tenants, so we do not count that as a gain.

## The gaps in the soak test

Each etcd outage cost about 0.3 s. We ran that commit again beside the device's counters. The gaps, 0.51 and 0.36 s, came
1.5 s after etcd was back, when the first plan trimmed all that had piled up: the disk discarded 2 GB or more and wrote
almost nothing meanwhile. With paced removal the longest gap around an outage was 0.02 to 0.03 s, five times out of five.

The one gap of 2.46 s, after a disk was wiped, did not come again: three wipes at that commit gave 0.17 to 0.59 s, and twelve
since gave 0.21 to 0.64 s. That commit also freed a surplus copy all at once when a repair ended, and the test itself deletes
gigabytes from the shared disk, so discards are the suspect, but no more than that. The test now says when each gap began.

    bench/soak.py --minutes 1.4 --period 12 --fault wipe_machine --fault restart_etcd

Four feeds are too many for a soak test on this one disk. `observatory --feeds 4 --live` held its rate until trimming and the
first repair were added to its 1 GB/s, and was then 13 s behind after a minute, with the disk always busy. Two feeds
kept up through all five kinds of fault.

## Small batches

On machines of one core, at only 2,000 rounds/s, the agent's main thread had been the largest user of CPU. We pinned 8 agents
to a core each, with a feed each. Nearly half of that thread's samples were in being woken and waking others, and about 7% in copies and
checksums. Frames came 500 times a second, and each batch cost two syncs of four disk operations each.

So `LogWriter` gathers frames for up to 8 ms or 512 KiB. Three smaller changes followed. A head serves its followers from
the records that it still has in memory, a feed's pump is woken by its node only when it waits for room, and a head's timer runs less often.
One run each, on a busy host:

| share of a core, and times scheduled a second | main thread | disk writers | the whole machine |
|---|---|---|---|
| no gathering | 12.8%, 3,234 | 16.0%, 5,287 | 46% |
| 4 ms | 10.4%, 2,356 | 12.3%, 3,555 | 40% |
| **8 ms** | 8.1%, 1,492 | 8.2%, 1,869 | 33% |
| later: before all four changes | 11.7%, 3,814 | 15.2%, 6,030 | 42% |
| and after | 6.7%, 1,362 | 7.4%, 1,869 | 29% |

The price is up to 8 ms more before an acknowledgement, and again before a save. A client that waits for each
acknowledgement before it sends more gets 125 of them a second.

## Flat out

Eight feeds seemed 5 to 10% slower than at v0.1-baseline. On the quiet EPYC host the disk was busy for the whole of every run, at about 2.3
GB/s, so only the work given to the disk can matter. Seconds for 80,000 rounds:

| | seconds |
|---|---|
| v0.1-baseline | 2.95, 2.63, 2.90, 2.77, 3.01, 2.76 |
| now, with writes of up to 4 MiB | 2.59, 2.95, 2.78 |
| no scrubbing | 2.62, 2.70, 2.76 |
| no eviction | 2.56, 2.86, 3.04 |
| direct writes | 3.16, 3.08, 3.53 |
| **writes of up to 8 MiB** | 2.65, 2.73, 2.61 |

One real difference from the baseline is that the scrubber now reads the medium, 80 MB/s for 8 agents. In these runs it
already gave way, nine turns in ten, while a log was behind. But `bench/throughput.py` still made that build 8% slower
(medians of five: 30,753 and 33,322), where the whole time shows no difference. It leaves out the first fifth of the output, which the
baseline reaches later while its feeds run ahead, so part of the loss was probably in the measure.

Writes of 8 MiB make about a fifth fewer disk operations. Start-up reads twice as much of each unfinished file for it. With
`--rounds 120000`, in alternation:

| | rounds/s | median |
|---|---|---|
| v0.1-baseline | 25,895; 34,643; 26,407; 29,700; 24,291; 25,056 | 26,151 |
| now | 35,370; 34,149; 28,652; 29,834; 28,938; 27,225 | 29,386 |

That is 12% more, but the ranges overlap. Plain writers of 8 MiB reach no more on this disk than the logs do.

## The page cache

The top of the profile was the kernel clearing new pages for the page cache: 8.7% of all samples, against 1.1% for copying
the records into them. A log fills memory with bytes that nobody reads again, and this virtual machine hands its free
pages back to its host, which is probably why new ones are so dear. Now a holder tells the disk to forget what lies 32 MiB behind its
last sync, or, at a feed's head, behind the graph. With 8 feeds and 120,000 rounds, in alternation:

| | MB/s | CPU of the writer threads, s |
|---|---|---|
| keep everything | 1,495 and 1,681 | 17.7 and 17.2 |
| **evict** | 1,644 and 1,729 | 5.0 and 5.1 |

The rate is within the noise, and latency did not change (130 and 174 ms against 166 and 152). We keep it for the CPU: a
quarter of all that the agents and nodes used. The price is that a reader more than 32 MiB behind reads from the disk, even
on a machine with memory to spare. Direct writes save as much CPU (3.6 s), but were slower in the one run that we made (855 and
1,187 MB/s, when the plain writers too had fallen, to 645), so that run decides nothing.
