# An antenna's passes over memory

**The problem.** After [the first round of work](cost-of-a-byte.md) an antenna still cost 0.58 of what it did at 66fdb0d, and the aim was a third. This round took off another tenth. **The aim is still missed.**

**The method.** A correlator of 2 inputs on 10 machines ran in real time on four cores of a Xeon. Figures are cores for one antenna, from `perf`'s samples of those cores, so the kernel's threads are counted.
The host had a load of 80 to 450 and a busy disk. A whole run moves by a tenth, so each change is judged by the functions that it touches.

In turns, b6d18e0a took 1.26, 1.22 and 1.31 in all, and with everything below 1.14, 1.21 and 1.13; the 1.21 was 10% behind its schedule. Two more pairs gave 1.41, also behind, against 1.12, and 1.15 against 1.09.
66fdb0d never kept the schedule on four cores, so its 2.4 to 2.7 are overstated. In turn with it, at a load of 440, the new code was behind too, and took 1.86, 1.43 and 1.13.

## The profile, and the limit

The limit of 0.16 for the data path assumes that bytes stay in a cache. Here they do not: a batch is 1.3 MB, waits for a disk between its steps, and changes cores.
One core of this host copies 4.2 GB/s from memory to memory, and 27 within its cache. So **each pass over an antenna's 82 MB/s costs 0.02,** and a byte makes about twenty between its packet and its engine.

| at b6d18e0a, on a host that was briefly idle | cores | wake-ups a second |
|---|---|---|
| writing, syncing and trimming, without their copy and `malloc` | 0.18 | 6,100 |
| TCP, and the kernel's part of receiving packets | 0.18 | |
| the engines | 0.15 | 240 |
| the filter bank | 0.14 | 580 |
| seven copies: to the head, into records, shards and sectors, to the input's ring, to its link, and to the far ring | 0.11 | |
| the cipher | 0.08 | |
| `malloc` and `free` | 0.08 | |
| checksums, coding and decoding packets | 0.06 | |
| the scrub's reads | 0.04 | 190 |
| `epoll`, in the loops, the relays and the receiver | 0.03 | 5,800 |
| the kernel's own threads | 0.01 | |
| all else, such as reports, plans and messages, of which no function has over 0.01 | 0.25 | |

Even with the whole of the largest row gone, it would not be a third. That needs a journal in place of the files, frames that stay in one shared buffer from the packet to the filter bank, and fewer messages, all together.

## What each change gained

| the change | where it shows | before | after |
|---|---|---|---|
| an engine of up to 12 inputs has spectra in its lanes, and not inputs | the engines; a large array gains nothing | 0.156 | 0.053 |
| the scrub reads around the page cache | the reading threads | 0.036 | 0.009 |
| large copies bypass the cache (`core/bulk_copy`) | all seven copies, of which it changes four | 0.135, 0.144 | 0.113, 0.107 |
| a large message is sent as soon as it is encrypted | the loops' `sendmsg` and cipher | 0.122, 0.117 | 0.110, 0.099 |
| the same | the relays', which gain nothing | 0.070, 0.071 | 0.077, 0.069 |
| [the filter bank's five changes](../observatory/faster-kernels.md#a-second-round) | its thread | 0.159, 0.146, 0.155 | 0.134, 0.142, 0.137 |
| short messages are unpacked into a small block | the loops' `malloc`; nothing that could be seen | 0.039 | 0.040 |

The loops as a whole did not get measurably cheaper. We had expected twice as much from the copies, since alone they go from 4.2 to 8.9 GB/s. But whoever reads the bytes next then pays for a part of it.

**What did not pay.** Against 1.13 and 1.13, huge pages for `malloc` gave 1.11, a larger thread cache 1.15, one arena 1.19, and tcmalloc, at another time, 1.19.
Prefetching for the cipher raised cold bytes from 3.7 to 4.7 GB/s, and lowered warm ones from 9.3 to 6.5.

## A slow run

At 500 rounds/s, with ten feeds on ten machines, a machine took 0.24 cores at b6d18e0a, and takes 0.25 now. 66fdb0d took 0.21 in its one run, so **a slow run has not got cheaper on this host.**
Most of the cost is by the batch: each of 625 shards a second takes 120 µs and five wake-ups in a writing thread. A disk that is late makes batches larger, and then any version takes about 0.2.

`experiments/log/slow-feeds.patch` cuts a steady feed of under 49 MB/s every 32 ms. In turns, 0.245 and 0.253 became 0.193 and 0.182; in a third pair, in which the patched run was behind, 0.194 became 0.201.
It passes 350 seeds, but not `Policy.OnlyTheCoordinatorIsDialledWhileNothingFails`: three connections for snapshots are made late in the run. Probably two requests to one machine overlap there for the first time, which needs a second connection.
That was not settled, and the patch also adds 8 ms to the mean wait. So it is not in the product.

## The tail of acknowledgements

The aim is 99% within 50 ms. We timed every write and sync of `bench/latency.py`, with two feeds on a busy disk:

| a frame waits for | median, ms | 99% |
|---|---|---|
| its batch to be cut, by design | 8 | 16 |
| a shard's direct write | 2.4 | 12 |
| its sync | 4.6 | 23 |
| the slowest member, by design | | 10 |
| then, in about a quarter of the batches, the sync of a new file of marks | 8.0 | 33 |
| and the sync of that file's folder | 3.1 | 18 |
| **all of it** | 60 | 143 |

Each step waits for the last but one of the members, and for the same step of the batch before. So the tail is four of the disk's own tails in a row. Once three batches are unanswered, the writer also gathers for 32 ms, and then 96.

The marks now overwrite their file, if it is within one sector and keeps its size (`Folder::replace_in_place`). That takes one sync, and no new inode. It relies on a sector's being written whole, and a file that is torn all the same counts as any mark, which is safe.

With one feed, on a journalled ext4 in memory that nothing else used, 99% went from 93, 76 and 79 ms to 66, 62 and 75, with all of this entry's changes. The cores were crowded, and plain tmpfs gave 69 to 272 in five runs, so that is largely the wait for a core.
The one try on all cores found the disk saturated by other work, with a median sync of 80 ms: 655 ms before and 535 after. **50 ms has not been shown.**
