# Checksums, reading and repair

**The problem.** Checksums ran at 9 GB/s as they were called, `read` gave 0.5 GB/s, and repair took 28 core-seconds for each GB.

**Checksums.** ISA-L takes as long to start as for a thousand bytes, and it was called twice for each shard's record of 596. Eight records now go through the processor's CRC instruction side by side.
A lost shard was made by decoding the frames, checksumming them, and coding all ten shards again. It is now one row of factors times the `k` that came.

Nanoseconds for a frame of 4 KB, in batches of 256, on a Zen 5: the middle of three runs, each the best of 400.

| | 66fdb0d | now |
|---|---|---|
| the head makes its record | 153 | 170 |
| and its ten shards | 760 | 432 |
| checking the whole record | 100 | 83 |
| checking seven shards | 400 | 114 |
| joining them | 227 | 206 |
| making one lost shard from them | 1,107 | 109 |

**Reading.** A client that is more than 8 MiB behind keeps four pieces on their way (`log/range_reader`). Each has a reader and connections of its own, so failures are handled as before, and the wire is unchanged. A pump does the same while its feed comes from shards, as after a failure. Large frames are printed without a copy.
Seconds for 0.82 GB, with ten machines and the client on five busy cores:

| | an output | a coded feed |
|---|---|---|
| 66fdb0d | 1.37, 1.30 | 1.25, 1.07 |
| one request, with these checksums, no copy, and the faster cipher | 0.72, 0.57 | 0.93, 0.77 |
| two pieces | 0.98, 0.42 | 0.63, 0.76 |
| **four** | 0.35, 0.38 | 0.63, 0.72 |
| eight | 0.45, 0.45 | 0.57, 0.79 |

We guessed that a coded feed would gain from pieces that fit the cache. But pieces of 1, 2 and 4 MiB took 0.86, 0.65 and 0.58 s, and then 1.03, 0.68 and 0.57: messages cost more than misses. The client's one thread is now the limit, at 0.5 s a GB.

**What was missed.** The aim was three times the speed for all of these. With the faster cipher, repair went from 18 core-seconds a GB to between 10 and 14, in `bench/afterwards.py`. What is left is reading and sending seven bytes for each one made, which only another code would change.
An audit of a correlator of four inputs went from 7.4 to 6.0 core-seconds a GB. It is bound by the processors, and under two fifths of that is spent on the logs.

## With more cores

A busy holder or client now [shares its work](one-loop-many-cores.md). A client keeps 16 MB on its way, and an audit reads saved output ahead as it does shards.
`bench/afterwards.py --rounds 400000`, in memory and in turn, on six cores that compilers wanted too. Every byte was checked. The last `read` is from a quieter moment.

| | 66fdb0d | now |
|---|---|---|
| `read`, GB/s | 0.46; 0.50; 0.52 | 0.93; 1.10; 2.86 |
| `read --feed`, GB/s | 0.69; 0.69; 0.74 | 1.05; 1.19; 2.06 |
| `audit`, s | 5.05; 4.48; 4.58 | 3.95; 3.54; 3.61 |
| `replay`, s | 7.47; 7.05; 6.72 | 6.31; 4.85; 5.83 |
| repair, core-seconds a GB | 22.9; 20.1; 21.1 | 13.8; 13.5; 12.3 |
| repair, s | 6.28; 5.29; 5.71 | 2.81; 2.89; 1.92 |

By itself, the number of an output's pieces gave 1.30 to 1.53 GB/s at 4, 1.52 to 1.62 at 8, and 1.69 to 2.06 at 16. A coded feed gained nothing from more than its 4. Reading saved output ahead gained nothing on one host: 3.80 and 3.41 s against 3.70 and 3.34.
It is kept for networks with a round trip, where it has not been measured.

**Why not three times.** The profile is flat. A byte that is read is copied from the cache, checksummed, encrypted, copied into and out of the kernel, decrypted and checksummed again, each for 0.13 to 0.25 core-seconds a GB.
Repair pays that seven times, so about 9 is its floor with these passes and this code, and a third of 21 is below it. An audit pays it too, and then again for each link between machines.

**Audits on fewer machines.** `experiments/placement/narrow-audits.patch` gives each piece `WIDTH` machines, so that fewer links cross. With one, a graph of 57 nodes on one host took 4.08 and 3.95 s instead of 6.96 and 6.10, but the graph of 3 nodes
took 2.78 and 2.75 instead of 2.37 and 2.38. On real machines it would also bring all feeds through one network card, and all state into one memory. Placement would have to weigh that, so it did not become the default.

## A second look

**The roofline.** A profile of b6d18e0a on a Xeon gave these core-seconds for each GB that `read` printed. None can go while bytes are read from a file, encrypted and sent over TCP.

| out of the page cache | the cipher, at both ends | into the socket, whose pages are zeroed first | out of it | one checksum | all of those | measured |
|---|---|---|---|---|---|---|
| 0.4 | 0.4, or 0.2 in the cache | 0.2 | 0.15 | 0.1 | 1.25 | 2.1 |

Repair pays that seven times, and 1.5 to decode and write: 10 core-seconds a GB, where a third of 66fdb0d's is 9. An audit's copies into, through and out of rings add a seventh of its time.

Each change by itself, in turn, with ten machines in memory on four crowded cores:

| the change | measure | without | with |
|---|---|---|---|
| only the reader verifies a record | the machines' core-seconds a GB: `read` | 1.56; 1.99 | 1.48; 1.56 |
| | `read --feed` | 1.98; 2.38 | 1.68; 1.82 |
| | repair | 18.9; 20.5 | 16.1; 16.7 |
| each of ten pieces keeps to its own machine | an audit of 3 nodes, s | 4.52; 4.38; 4.59 | 3.98; 3.74; 4.06 |
| | of 54 nodes | 11.97; 11.40; 10.98 | 8.40; 8.81; 8.77 |
| eight pieces are submitted and deleted together | of 3 nodes | 3.88; 4.17; 3.45 | 3.44; 3.48; 3.29 |

- **One checksum.** The holder's ran at a third of its speed, since another thread had read the bytes. A reader that is sent an unsound record now asks the same holder again, to verify, so damage is found as soon as before.
- **Machines of their own.** The objections to narrow audits go if the pieces share all the machines out: each has no more nodes or traffic than before. It is done only if the cores divide nearly evenly.
  With two pieces of 3 nodes it gained nothing. Eight pieces on ten machines and all 32 cores took 3.13 core-seconds a GB against b6d18e0a's 4.43, but **4.36 s against 2.84**. That is one run each, at loads of 200 and 160, and before pieces were submitted together. It has not been timed on an idle host.
- **Together.** In that run of 4.36 s, submitting took 1.06 s and deleting 0.36.
- We guessed that more pieces would help. On four cores ten took a third longer than five, since each starts all the processes and connections.

`bench/afterwards.py --rounds 200000`, on the same four cores, in turn, with every byte checked:

| | 66fdb0d | now | ratio of medians |
|---|---|---|---|
| `read`, s | 1.78; 1.70; 2.13 | 1.00; 1.03; 0.97 | 1.8 |
| `read --feed`, s | 2.16; 1.83; 1.99 | 1.50; 1.25; 1.37 | 1.5 |
| `audit`, s | 6.19; 6.83; 6.27 | 4.28; 4.38; 4.28 | 1.5 |
| `replay`, s | 7.71; 10.49; 9.78 | 5.84; 7.84; 6.84 | 1.4 |
| repair, core-seconds a GB | 32.4; 26.9; 28.2 | 13.8; 14.1; 14.2 | 2.0 |

There only the processors' time counts. With all 32 cores, though at a load of 120 to 200, 2 GB took 66fdb0d 4.20 s to `read`, and 2.83 as a feed. b6d18e0a took 0.49 and 0.73 s, and a build with the first two changes 0.93 and 1.08.
Those are single runs. **So reading can reach three times where there are cores for it, and audits, replays and repair have not.**

**Not built.** Answers through shared memory would spare the cipher and the socket, a third of a repair, but only among agents on one host. Mapping files would spare one copy, and turn a disk's error into a signal.
