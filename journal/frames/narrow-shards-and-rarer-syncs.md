# Narrow shards, and rarer syncs

**The problem.** An antenna cost 0.9 cores, where the aim is 0.5 and the data path's limit 0.16. This entry takes off about a fifth of the agents' part. **The aim is missed.**

**The method.** `perf` with call graphs, `perf trace` and `ss`, on ten agents with two antennas in real time on five cores of an AMD EPYC. The host had a load of 100 to 250, and whole runs moved by a tenth, so each change is judged by
its functions' share of the agents' time, where 1% was about 0.009 cores for an antenna. With so few antennas, what each machine pays counts four times as much as with eight.

## What each change gained

| the change | where it shows | before | after |
|---|---|---|---|
| shards stay narrow from the coder to the disk | finding slots, narrowing and widening | 7.5% | 3.6% of a smaller whole |
| a batch is not joined on its head's machine | that copy | 1.5% | none |
| a block is coded as soon as its records are made | the packer's wait for its frame | 1.0% | under 0.3% |
| direct writes for records under a sector | the disks' threads, in cores, with the next two rows | 0.160 | 0.124 |
| an output's batches follow the latency: 32 ms for 8 | its syncs a second, on each holder | 125 at most | 30 |
| cuts every 0.4 s and saves every 0.7 s, for 0.2 | syncs a second in all, with the row above | 954 | 759 |
| a removal looks every 8 ms for its turn, and not 2 | its thread, in cores; it also has fewer checkpoints to remove | 0.030 | 0.016 |
| all of these | cores for an antenna | 1.12; 1.10 | 0.88 |

Three more were not timed by themselves.

- **The slowest member gets 10 ms for each MiB of the batch, up to 40.** With batches of 5 MB, one member was often over 10 ms late, and the marks took 32 of a machine's 180 syncs, and a message to each member and back.
- **A feed gathers up to 7 MB while two of its batches are unanswered,** even with no schedule. A factor of four for every such run would have made a client that waits for each frame four times as slow.
- **Only a file that follows a short one is an eighth wider.** One noisy frame in some tens of thousands misses its slot by a word, and that cost the next file 13%.

**Narrow shards.** The head made ten wide shards, scanned each for its slot and copied it. A member widened it, scanned it twice, and narrowed it again. All of that was out of the cache.
Now the head codes 128 KB at a time in one scratch block, and moves the records out at the batch's slot. If a later block needs more, what is done is spread in place. Packing the whole batch first would have known the slot, at the price of another pass.

**Direct writes.** The zeros after a write must be fewer than a record has bytes. That ruled out every record under 512 bytes, and so every packed one. But it need hold only for the write at hand: at 464 bytes, nine writes in ten qualify, and the tenth goes through the cache.
For 2-bit samples it is three in ten. Letting zeros pass for one torn record would take them all, but then every clean stop would look like a power cut.

## Against 0327ea23

In turns on an idle host of 32 cores, with every byte checked in all but the first four rows.

| | 0327ea23 | now |
|---|---|---|
| cores for an antenna, eight on ten machines, **without the receiver** | 0.98; 0.99; 0.94 | 0.94; 0.87; 0.90 |
| of that, the agents' loops | 0.38; 0.38; 0.37 | 0.39; 0.37; 0.38 |
| the relays | 0.16; 0.15; 0.15 | 0.21; 0.19; 0.20 |
| the disks' writers | 0.19; 0.22; 0.18 | 0.10; 0.09; 0.10 |
| one feed of random bytes, MB/s | 659; 543; 608 | 607; 617; 530 |
| the same, core-seconds a GB | 5.0; 6.5; 5.8 | 5.1; 5.0; 5.7 |
| one feed of noise, MB/s | 685; 568; 589 | 490; 539; 513 |
| `chain`, rounds/s | 77,725; 71,189; 73,687 | 67,984; 71,316; 72,204 |
| `live8`, rounds/s | 23,374; 24,683; 20,119 | 23,296; 18,967; 19,635 |

The receiver took 0.14 more at 0327ea23. It now runs under `tidelock receivers`, where the yardstick does not find it, so the yardstick's own totals of 1.12 and 0.90 flatter the change.
**What the periods and the disk have saved, packing has mostly spent:** a sample is packed twice and unpacked twice, for a quarter fewer bytes. `chain` and `live8` have gained nothing, and one feed of noise is slower than it was unpacked.
Its network was 1.06 to 1.08 times the feed, where the shards come to 1.02. In two runs that counted them, the loopback's needless loss probes would explain about half of that.

## What is left

No function of ours has over 3% of the agents' time. A quarter of it is the kernel's sockets and wake-ups, and 6% the cipher. Half a core needs all of these, and none is built:

- frames that stay in one buffer from the receiver's ring to the filter bank. They are copied out of that ring, into records, into the input's ring and into its link: about 0.07 cores;
- no packing, cipher or socket between agents of one host, which is most of the relay here, and nothing in a real array;
- [a journal](group-commit.md) in place of ten files: about 0.06.

Reports every 100 ms would save about 0.02 at eight antennas. Every failure is noticed by them, so they stay at 25.

**Small rings for audits were not built.** An audit of four antennas and 160,000 rounds took 6.3 and 6.6 core-seconds a GB. Touching and freeing new memory was 18% of that, and the relays 29%. So small rings would give about 5, and not 3.5, and only to a short audit: a ring is touched once.
They are also not just a smaller bound. From round 0 a link holds its whole delay in zeros, and it holds as much again at the end, so rings and trunks would both need frames that take no slot.
Placing an audit's nodes together would gain more.

**A wrong guess.** That the input's node woke 500 times a second for want of a longer tick. Its link is as deep as 1 MiB of an engine's share, which is shallow only for two antennas.
