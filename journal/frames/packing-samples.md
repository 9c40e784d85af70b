# Packing samples

**The problem.** The array writes 5.3 PB a day, and a feed's machine sends 2.3 times its feed. Noise of rms 16 has six bits of entropy in eight, samples of 2 bits were logged as 8, and an outage as whole frames of flags.
All figures are from one AMD EPYC host that other builds kept busy, so the sizes are exact and the times are high.

## The coder

| at rms 16 | size | core-seconds a GB, each way |
|---|---|---|
| zstd's Huffman, in blocks of 4 KB | 0.781 | 1.8; 1.1 |
| blosc's bitshuffle | 0.883 | 0.51; 0.73 |
| a prototype of the Rice code with fused loops, AVX-512; AVX2 (on a quiet host, as the two above) | 0.768 | 0.10; 0.07 and 0.35; 0.38 |
| **this one,** AVX-512 | 0.770 | 0.17; 0.13 |
| AVX2 | 0.770 | 0.48; 0.57 |
| plain | 0.770 | 3.6; 4.6 |

The prototype had the whole coder three times. The encoder is part of the format, so here every choice is made once, and only nine inner loops are written for each processor. That costs some passes over 4 KB in the cache.
A Rice code takes 0.78 for widened samples, so there is a table of levels: 0.251 for 2 bits, at 0.23 and 0.06 core-seconds, and 0.504 for 4 bits, at 0.49 and 0.06. Finding the levels is the dear part.
Flags would be a fifth level, and so a third plane. They come in spans, so groups of them are left out. Random bytes are given up after 0.09 core-seconds a GB.

The head and an export unpack what they have packed, and compare it, before they rely on it. A mistake in the coder then costs room and not sky. The whole record's checksum is stored too, since decoding would otherwise bless whatever came out.

## The log's layout

`experiments/log/packed_layouts.cpp` has both, at 7 of 10 and 20,000 rounds/s. Files over the feed; 1.455 without packing:

| noise of rms 16, with | a slot for each file | a batch as one stripe |
|---|---|---|
| no pulses | 1.154, and 1.134 in the real log | 1.100 |
| 5 ms at rms 24, every 4 s | 1.208 | 1.100 |
| 5 ms at rms 64, every 4 s | 1.254 | 1.100 |
| a frame at rms 24, every 3 ms | 1.321 | 1.102 |
| a frame at rms 64, every 3 ms | 1.455 | 1.105 |

**Batches are smaller everywhere, and slots were chosen all the same.** With batches, a seal could end only between them, a round could not be found without an index, a damaged header would lose what follows, and a shard could be rebuilt only by somebody who knew where the head had cut.
The seal, its model, the repair and a stopped cluster's reader all rest on one record for each round. Slots change none of them. Under frequent loud pulses they gain nothing, and lose nothing.

**The slot is no part of a record.** The first idea was for the head to choose it, for an epoch or a file. Then a frame that does not fit must stop the log, and a repairer must learn the head's choice.
But a frame can be cut into k parts of its own size, each padded with a constant. The code is bytewise, so the parity then ends in a constant too. A record in memory is as long as ever, and each message and each file leaves out what it can. No two holders need agree, and the plan has no new field.
That also suggests the next step: a size for each record in a file, with an index for each write. It would store about 1.12 under any pulses, and change only `Replica` and `StoredLog`.

**Two things that were nearly missed.**

- Start-up reads the last write of every file that is not full. Short files would have made it read much of a night. So the file that a loud frame begins vouches, in its name, for the one before.
- The account of room took rounds that are held at their full size. A retention full of flags then claimed nothing more, though it would grow thirtyfold when the antenna came back. Each holder now reports what it has saved, and that stays claimed.

The simulator's new `--samples` found a third with its second seed: a whole copy of flags ends in a run too, and got a narrow file, but was written in full.

**The price.** A record of under 512 bytes is written through the page cache, since a direct write's zeros would pass for more records. [Most of those writes are now direct](narrow-shards-and-rarer-syncs.md).
Tests that filled five machines' disks with zeros no longer did, and now send bytes that do not shrink.

## Trunks

A run of slots is packed if it shrinks by a sixteenth. Otherwise it goes without a copy, as before, and that link does not try again for 32 turns.

With the log's, ten antennas on ten machines sent 1.69 times their feeds, where 0327ea23 sent 2.27 and 2.71. In two more pairs the host was too busy for the schedule, which overstates both: 2.34 against 3.12, and 1.92 against 2.67.
The log alone went from 1.32 to 1.02, so the rest is the trunks'.

## What it costs

`bench/stored_bytes.py` on four cores of a host with a load of 150, in turn with 0327ea23. Core-seconds a GB, and MB/s:

| | now | 0327ea23 |
|---|---|---|
| noise | 7.4, 6.9, 8.1; 312, 335, 284 | 7.2, 6.4, 6.7; 282, 382, 366 |
| random bytes | 6.7, 7.7, 6.7; 269, 255, 332 | 6.8, 6.0, 5.9; 286, 349, 368 |

By the coder's own times, noise should cost 0.3 more and random bytes 0.09. The table shows more, but varies by as much, and has every other change since 0327ea23 in it. **That random bytes lose under 2% has not been shown.**

## A wider code: not built

17 of 20 would store 20 × (188 + 8) / 4096 = 0.96 of the feed, against 1.13: 15% less. It needs ten racks. A lost shard is rebuilt from 17 machines and not 7, so a lost disk's repair reads 2.0 times the bytes, and repair is slow already.
Four of 20 are lost at once 23 times as often as four of 10. The head would have twice the connections and wait for the 19th sync, and all records would be far under a sector.
It is worth trying once repair is spread over many machines.

By arithmetic, for noise of rms 16, with three shards to spare in each:

| code | files over the feed | messages and syncs for a batch | a repair reads, for each byte lost | four lost at once | writes that can be direct |
|---|---|---|---|---|---|
| **7 of 10** | 1.13 | 10 | 7 | 1 | 91% |
| 11 of 14 | 1.03 | 14 | 11 | 4.8 | 59% |
| 14 of 17 | 1.00 | 17 | 14 | 11 | 47% |
| 17 of 20 | 0.96 | 20 | 17 | 23 | 38% |

A byte for each byte of sky so takes 14 of 17: 12% less disk, for 1.7 times the messages, which are the dearest thing on small machines, and eleven times the risk. Among ten racks, seven would hold two shards, so the loss of a rack would leave one to spare, and not two.
