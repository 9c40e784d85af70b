# Checkpoints of a 200 MB state

**The question.** A node forks, and the copy saves the state while the original goes on. Does anything else stop?

`bench/large_state.py` runs three nodes on three machines at 5,000 rounds/s; the middle one has `pages = 50000`. For 12 s it
watches the node's round counter, and times each agent's loop by how long it takes to greet a connection. The host was
very busy (load 75 to 150 on 32 cores), and each row is one run, so a few milliseconds mean nothing.

| | longest stall of the node | of each agent | between saved outputs |
|---|---|---|---|
| as first written | 7 ms | 60, 32, 8 ms | 143 ms |
| the same again | 6 ms | 45, 20, 7 ms | 128 ms |
| old pieces freed on another thread | 8 ms | 54, 25, 7 ms | 107 ms |
| and pieces sent and checked a little at a time | 8 ms | 15, 10, 9 ms | 107 ms |

The node was never the trouble; its agent was, and an agent's loop also moves feeds and outputs. The first guess, that
freeing 200 MB of shared memory took the time, changed nothing that could be seen. The sender queued all 200 chunks in one
turn, each with its checksum, and the receiver checked the whole piece when the last one came. Now the sender queues 4 MiB
at a time, and the receiver checks as it goes (`BundleSender`, `BundleReader`).

Saved output still pauses for about 0.1 s. The likely cause is that its fsync waits behind a checkpoint's on the one disk
that all three machines shared here; that was not confirmed.

**Bounds.** At most 410 MB of checkpoint files on a machine: the safe cut and the next. An agent held at most 670 to 700 MB.
When looked at, the latest safe checkpoint was 1.4 to 4.3 s old.

**Recovery**, over the same four runs, with every byte right: killing the node paused output for 390 to 520 ms, and losing its
machine for 735 to 885 ms.
