# One commit for a disk: files, a ring or a journal

**The problem.** Writing, syncing and trimming an antenna's shards took 0.39 cores, where one direct write of the same bytes takes 0.03. A machine holds a shard of ten logs, and synced each every 6.4 ms.

**Where it goes.** On ext4 without a journal, an append and its sync are three trips to the disk: the data, the inode and a flush. In a virtual machine each trip and each wake-up is dear.
The page cache costs about as much again: pages are found, filled, written back and freed, and nobody reads them, since a coded feed is served from its head's memory.

**The options,** in `experiments/linux/group_commit.cpp`: cores for ten logs at 20,000 rounds/s, trimming included. Every run is listed. The host was a Zen 5 with four or more runnable threads for each core, so
only differences of a third mean much, and the waits meant nothing. Work that the kernel's own threads finish is not counted.

| the way | batches of 128 rounds | of 250 | of 250, all logs at one moment |
|---|---|---|---|
| a thread for each file, which it opens each time, as at 66fdb0d | 0.49 | 0.34, 0.26, 0.37, 0.39 | 0.28, 0.22; later 0.32, 0.34, 0.39 |
| the files stay open | 0.44 | 0.33, 0.27 | |
| and are allocated ahead | 0.39 | | |
| or are written with `RWF_DONTCACHE` | | 0.38, 0.32 | |
| or directly, but for the ragged end, as `--direct-io` meant to | | 0.31, 0.26 | |
| or directly, with zeros up to the next sector | | 0.18, 0.17, 0.16, 0.17 | 0.14, 0.12; later 0.19, 0.19, 0.21 |
| the same, allocated ahead | 0.28 | 0.15, 0.14, 0.15, 0.17 | 0.11, 0.10 |
| **the same, opened each time, and not allocated** | | | later 0.23, 0.25, 0.21 |
| one thread writes all, and syncs them in turn | 0.24, and falls behind | | |
| one thread writes all, and io_uring syncs them | 0.35 | | 0.21, 0.18 |
| direct writes, all in one submission to io_uring | | | 0.10, 0.11 |
| a journal of 24 MiB, and the files written from time to time | 0.11 | | |
| a journal alone, with no index or compaction | 0.04 | | |

**The choice.** Files stay, and shards go to them directly (`linux/disk/direct_appender`). The logs are grouped where their batches are cut, and not at the disk, where one would have to wait for another.

- **The journal in front of the files** takes the least CPU of the whole designs. But it writes every byte twice, and a run that goes flat out, or a server with sixteen feeds, is already bound by its disk. Every reader of a stopped folder would have to learn it too.
- **The journal as the store** is the only way to the limit. It needs an index, compaction for pins and for runs that trim at different rates, and a migration. Only its write path was built.
- **io_uring** gains a fifth over threads that start together. ext4 hands an append to one of the kernel's threads anyway. That did not pay for a second path, for where it is refused.
- **Keeping files open** gains a tenth. It would acknowledge writes to a file that somebody has moved away.

**The zeros** need no new format. There are fewer than a record has bytes, so they look like a torn write, and the next write covers them. The write that fills a file is exact, or start-up would read the ends of all files.
A file with a second name gets none, since a fork may be appending to it. The simulator's disk adds them too.

**Wrong guesses.** We expected most from keeping files open and from io_uring, and nothing from padding, which [was once rejected](buffered-or-direct-writes.md). But a ragged end costs a fourth trip, and with it all the gain.

## Both again, in the agent

Once all feeds cut their batches at the same moments, a group commit had its best case. So `experiments/linux/group-commit.patch` puts both into the real agent: one thread that gives all waiting shards to io_uring
in one submission, and a journal of 24 MiB whose contents go to the files once a half lap. The journal has only its write path, and no replay.

`bench/commits.py --rate 8000` has ten feeds on ten machines. The three ran in turn, with every byte checked, **on one disk that other work kept saturated**, at a load of 200. The kernel's own threads are not counted, but io_uring's are.

| for one machine | cores that write | MB/s written | rounds/s | synced within 50 ms |
|---|---|---|---|---|
| **a thread for each file** | 0.115; 0.102; 0.059 | 50; 49; 42 | 8,033; 7,863; 7,940 | 96%; 75%; 23% |
| io_uring | 0.032; 0.032; 0.030 | 37; 40; 35 | 8,263; 7,103; 6,844 | 0; 0; 0 |
| the journal | 0.035; 0.033; 0.036 | 64; 46; 64 | 7,239; 7,795; 7,407 | 0; 0; 0.4% |

Most of that saving is not the design's. Both fell behind, and late batches are larger and fewer. In three earlier rounds at 10,000 rounds/s, the first of them with batches of 8 ms, the one run in which io_uring's median wait was under 20 ms took 0.090 cores, against 0.069 to 0.090 for threads
that waited longer. The journal took 0.033 to 0.040 there, wrote up to half as much again, and had a median wait of up to 200 or 500 ms, where threads had up to 50 or 100.

So threads stay. With one group under way at a time, a write waits for the slowest of the group before it, and then for the slowest of its own, and a disk that is shared makes that long.
Halving the number of batches saves syncs as well, and their messages too.

## And on a quiet device

No real disk was ever idle, so this is a journalled ext4 on a loop device in memory, which nothing else used. It shows what the file system costs, and nothing of a medium. `bench/commits.py --rate 2000` ran in turns on four crowded cores, and all kept the rate.
The last column is from `bench/latency.py --feeds 1`. The threads of the loop device and of ext4 are not counted.

| for one machine | cores that write | MB/s written | synced within 20 ms | within 50 | 99% acknowledged, ms |
|---|---|---|---|---|---|
| **a thread for each file** | 0.074; 0.075 | 13; 14 | 65%; 36% | 99.8%; 98.5% | 66; 62; 75 |
| io_uring | 0.064; 0.064 | 14; 14 | 32%; 45% | 97.5%; 98.7% | 70; 85; 74 |
| the journal | 0.023; 0.022 | 25; 25 | 89%; 93% | 99.3%; 99.7% | 79; 82; stopped after 45 s |

io_uring gains a seventh of the writers' CPU, and no time. **With ten logs on a device that has bandwidth to spare, the journal is the best of the three,** at under a third of the CPU. It is not the default because it is not whole:
nothing replays it after a crash, and no reader of a stopped folder knows it. It also writes nearly twice the bytes, which a disk at its limit cannot afford.

**What is left.**

- Whole copies are read soon, and stay in the page cache. So do shards of under 512 bytes, and all on a disk with larger sectors.
- While one member is over 10 ms late, the others sync their file of marks for each batch, though [now in place](passes-over-memory.md#the-tail-of-acknowledgements).
  A mark that runs ahead would spare them, but a feed would then wait after a power cut in which one member stays off.
