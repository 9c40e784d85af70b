# The quorum log: code each frame, and never wait for the slowest

## The problem

A log was mirrored on a pair, and both had to sync each round. That was simple and it survived every fault that we had,
but it failed the observatory three ways:

- **One slow part held back the array.** On 16 real machines one disk capped at 40 MiB/s cut 15,000 rounds/s to 2,500.
  We then met the same thing unasked: a machine whose host took two of its four cores held the feeds that touched it at
  over a second for each acknowledgement, against 15 ms elsewhere, and the array at 3,072 rounds/s.
- **Two disks lost input for good**, and input is the one thing that cannot be made again.
- **It took twice its size.**

## What a write costs

`experiments/log/code_or_compress.cpp`, on 4 KB frames of 8-bit noise with an rms of 16, in batches of 512 KB.
Three runs on a very busy host, in processor time. An antenna is 82 MB/s.

| | size on disk | survives the loss of | waits for the slowest | MB/s a core |
|---|---|---|---|---|
| a pair | 2.00 | 1 | yes | 4,500 to 7,800 |
| 2 of 3 mirrors | 3.01 | 1, and 2 a moment later | no | 4,700 to 8,700 |
| **7 of 10, acknowledged at 9** | **1.46** | **2, and 3 a moment later** | **no** | **1,900 to 3,200** |
| 2 of 5, acknowledged at 4 | 2.51 | the same | no | 430 to 600 |
| a pair, with zstd -1 on each batch | 1.52 | 1 | yes | 620 to 980 |
| a pair, with zstd -1 on each frame | 1.56 | 1 | yes | 300 to 380 |

Reading 7 of 10 without three of its data shards runs at 2,900 to 5,200 MB/s. We did not find out why 2 of 5 is so much slower
to write; its shards are 256 KB, and we suspect fresh pages from the allocator.

On real machines, coding did not cost speed, although it sends 1.3 frames where a pair sends one: on one cluster of 16,
the corner turn with pairs gave 17,698 rounds/s, and with this log and the gathered links 21,286 and 20,090. Those two changes were not timed apart.
[Following the bottleneck](../frames/following-the-bottleneck.md) has the rest.

## Choices

**Code, and do not compress.** Compressed pairs would also meet the limit of 1.6, but only at that rms: at 32 they take 1.78. They
would still lose input with two disks. Compressing under the code would give 1.11, for a tenth to a quarter of a core for each antenna. But records
would then differ in size, so every file would need an index, and the index a checksum and a repair of its own.
Compression went no further than the experiment above; no log was built with it.

**Code each frame by itself.** The usual design cuts a stripe of many rounds into shards. A quiet feed then has a part-filled stripe,
which must be padded, or mirrored first and coded later, as Tectonic does. With a stripe of one frame, a shard is an ordinary
log of smaller frames. Files, torn writes, the scrub and the repairer all work as they did, and a mirror is the code with k = 1. ISA-L is called
once for a whole batch all the same, over records and trailers alike. The price is 8 bytes for each shard of each frame: nothing at 4 KB,
but a feed of 64-byte frames takes 3.1 times its size. We accept that, as it is then small anyway.

**w = k + 2 and n = k + 3,** up to 7 of 10. Fewer than five machines have no room for that, and mirror.

**The head is beside the node, and keeps whole frames in memory,** so the graph reads its input without crossing the network again.
Only a rewind beyond that memory gathers shards.

**The slowest member is cut off, not buffered for.** Once it is 64 MiB behind, and the only one that is waited for, it gets nothing more. The epoch is sealed, and the next leaves
that machine out for a while. When all are slow, nobody is cut off, and the writer waits.

**A head that lives decides the end.** A pair sealed where both had synced. That rule, carried over, makes every seal wait for the slowest disk, which is
mostly the reason for the seal. But the head knows what it acknowledged, so its word ends the segment, and nothing is copied. The members vote only when it is gone.
[The model](quorum-seal-model.md) checks that vote.

## What we got wrong

- We let the copy step finish on as many machines as were alive, which could be one. The review before the model found that.
- A member that rebuilt spare shards moved its synced end over a hole, and a round that was never acknowledged was then reported as lost, with no bad disk anywhere.
  The synced end is now frozen at the fence.
- "Survives any two" was true only of the moment. Seven machines that lost two kept five shards of a code that needs four, and called that full.
  Two more losses destroyed the old rounds. Now a segment gets three whole copies while there are fewer than k + 2 machines. That takes much disk, and lasts only as long as the shortage.
- Input survived two losses, and the checkpoint that stood in for trimmed input did not, so the run could never go on. Such checkpoints now go to three disks.
- A fence threw away what a lagging member had not yet written. Under a pair that was never acknowledged. Under a quorum it may be the last copy.
- A feed stayed mirrored for some seconds after a fifth machine joined, and status did not say so.
- A head followed its node home at once, three seconds after a machine came back. If etcd failed during that seal, a healthy feed stayed closed until etcd returned.
  The window is still there, as in every seal, but this optional one now waits until the coordinator has had etcd for ten seconds without a break.

The simulator found none of the last five. It skipped any fault that the disks of the moment could not survive, which is circular. The checker (`checker/PROMISES.md`),
which works from the promises, found them all.

## What is worse than with pairs

On three or four machines, a feed whose head has died waits if another member is absent, or has restarted and so may have an old disk. With pairs, a power cut that one machine did not return from
closed only that machine's feeds; with 2 of 3 on three machines it closes all, until the machine is back or the operator runs `tidelock seal`.

Setting a slow machine aside moves its feed's head, and not its nodes. If its network is what is slow, it must then fetch that feed, and one run on real machines went from
19,000 rounds/s to 9,000. That is not mended yet.

The antenna still sends its whole feed to one head, so one pair of machines must carry it, though no one disk need. Coding in the client would lift that, at the price of trusting clients with the seal.
