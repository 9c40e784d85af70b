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

**What is left.**

- Whole copies are read soon, and stay in the page cache. So do shards of under 512 bytes, and all on a disk with larger sectors.
- While one member is over 10 ms late, the others replace their file of marks for each batch. On the busy host that was 8% of all syncs, and creating small files took 15% of the writers' time.
  A mark that runs ahead would spare them, but a feed would then wait after a power cut in which one member stays off.
