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
took 2.78 and 2.75 instead of 2.37 and 2.38. On real machines it would also bring all feeds through one network card, and all state into one memory. Placement would have to weigh that, so it is not the default.
