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
