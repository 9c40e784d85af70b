# Only the cells that failed go back

## The problem

[Every failure rewound every node](rewind-instead-of-history.md), and dialled every pair again. On 150 real machines that took 1.4 to 3.2 s and 10,747 handshakes, and made the next machine look sick: two faults became ten rewinds.
It also emptied every link, so [deep links](../frames/quiet-deep-links.md) could hide a stumble but no failure.

## The design

Frame `r` of a link has one value, whoever computes it. So a cell that starts again needs only its snapshots and its inputs since the cut.

- The writer's ring of a link between machines has more slots than its bound. What has not been overwritten is its history.
- A trunk joins two cells, each named by the generation in which it began. On each connection the reader says how far it has read, and how much more it has. The writer sends from there, and never more than the bound beyond that reader's credit.
- The coordinator picks the cut as before, and `choose_survivors` says which cells stay. A survivor reports the new generation as its own, so nothing else in the coordinator had to learn of cells.
- Reports may be stale. A writer that is asked for frames that are gone calls its own cell broken, and goes back in the next generation. That costs a retry, and never a byte.

With an old cut no history reaches, and everybody goes back by the same code.

## Choices

| question | chosen | instead of, and why |
|---|---|---|
| Who decides which cells stay? | The coordinator. | Each agent could, from its own rings. But then a short history spreads upstream by one generation for each stage, and neither a peer nor status knows which cell it is talking to. |
| Two readers of one link at once? | No: the trunk to a replaced cell is destroyed. | Twins would make a planned move quicker, but need numbered subscriptions, and a third term in the credit. |
| A writer whose reader is ahead | Its ring takes the credit as it is, beyond what has been written. | To clamp it would wake the relay once for each bound of the replay. |
| A stage that is not deterministic | All that follows from a plugin's node goes back with it, and is compared by the fingerprints that exist already. | A running checksum on each link would confine that too. But it costs every frame two more passes, and needs marks at cuts that a reader may not yet have heard of. The price is that a graph with a plugin on every machine recovers as before. |
| Who dials? | The later cell. | With the lower number dialling, half of the peers shake hands every 5 ms with a machine that is still fetching its snapshots. |

The protocol was not model-checked apart: the simulator runs the real code, with histories drawn as none, tiny and ample.
Its `bound` check now lets a node rely on each cell of its neighbour with which it has shared a generation, and on no other.

## What went wrong

- Two machines of 38 that were lost together had both copies of a snapshot, and 93 of 97 nodes went back to round 0. Among twelve or more, small snapshots now have a third copy in memory.
- With 38 machines, 600 connections were made in the 5 s after a fault, and few were trunks: each fetch of snapshots dialled, and each prober dialled a peer every 0.4 s. Fetches now keep theirs, and among many a prober dials every 4 s.
- Slots are sent by reference, and may be overwritten once their trunk is gone. A side thread could still have sealed them for a zombie, so it now checks.
- [Real machines](../frames/deep-links-on-real-machines.md) showed two more ways in which too many went back.
- The changed order of events brought out an older fault. After an outage of etcd, a coordinator whose last write had gone unanswered ignored the agents that had that map, while its one call hung, and was taken for dead.
  It now asks again. The first fix let two loads share one loader, which the simulator caught; a load now abandons the one before.

## A machine's memory, in full

| for | on a machine |
|---|---|
| each node's process | [about 2 MB](../frames/earlier-figures.md#size-start-up-and-memory) |
| each link that starts or ends there | `bound × frame` |
| each link to another cell | its history: 2 s of frames, twice the delays behind it, and 1 s for each 50 MB of the largest state, or for each 150 on the fullest host. A cell takes at most an eighth of the memory that is free when it starts; `status --json` has `history_bytes` |
| each node's state | itself, and the checkpoints of its own and of another machine's that are held or on their way: allow 16 times its size. With states of 200 MB and a slow disk, `bench/large_state.py` saw 2.8 GB in one agent |
| output that is not yet saved | up to 32 MiB for each output, and 256 MiB in all |
| each log that it heads | 64 MiB of frames, and their shards, while a member is slow; for a mirror, 16 MiB more while it has readers |
| the coded feeds that it heads | frames that their nodes have yet to read, or would read again from the latest checkpoint: 384 MiB in all, and more while half of the memory that was free is left |

An agent keeps the memory that it has freed for up to a minute. Leave the rest to the page cache, from which mirrored feeds are replayed after a rewind. A coded feed's older rounds
are decoded from `k` machines, whose shards are written around the cache.
