# The live tier on one host: the disk is the limit, and deleting is what stalls it

**The problem.** Logged feeds should reach 0.7 of what the disk can sync, and at 20,000 rounds/s with 4 feeds 99% of frames
should be acknowledged within 50 ms. The log's windows and batch sizes were guesses, and an agent's main thread had been
seen at 90% of a core, so we expected to be tuning those.

All figures here are from a busy 32-core virtual machine (load 70 to 130), with 8 agents on one disk: ext4, mounted with
`discard`. A soak test with a retention setting wrote another 330 MB/s to that disk throughout. The figures without it are in
[docs/performance.md](../docs/performance.md).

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

`Folder::remove_gently` now unlinks the file and then shortens it in steps of 4 MiB, on a thread of its own.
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

Not built: reusing old files, which would avoid discards altogether. Recovery tells a torn record from a damaged one by the
zeros that a missed sector leaves ([log-on-disk.md](log-on-disk.md)), and a reused file has none.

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
