# Repair goes after live frames

## The problem

With networks 70% full, a run took 22 s to make up for the 2.5 s that the loss of a rack had cost it. The heads' networks were full throughout, and much of that was repair:

- A repairer first asked the head for whole frames from its memory. That is the one machine with nothing to spare, and a whole frame is seven shards.
- Rounds near the end of a log were exempt from the [throttle](what-is-left-over.md), and 128 MiB of them are all of a short retention.
- The throttle's least rate, 16 MiB/s, was over half of these networks. It also learns a lasting trouble as the usual.
- After 50 ms a repairer asked every other holder too, and on a busy network each batch takes that long.

## The options

| option | why not, or why |
|---|---|
| Priorities in the kernel's queues. | Not built. They order what a machine sends, but not what it is sent, and need the switches' help. |
| Halve the one throttle while a network is full. | A head sends much and takes in little, so one rate for both directions is wrong for one. It would also slow the saving of checkpoints. Not measured. |
| **A bucket for each direction, filled with what live frames leave of the measured limit.** | Chosen (`Leftover`, in `core/throttle`). Frames that catch up fill the network, so they go first with no rule of their own. |

A limit may have been measured too low, so a bucket that is in use grows by 2.5% of it a second until the network fills.
A repair that can wait now reads shards, and turns to the head's memory last. Its batches shrink until each takes under 0.6 s, since nobody waits over a second for a turn.
It begins with the newer half of a log that is being trimmed.

Shards do not go before links. Both leave by the same full network, and the output needs both, so their order cannot shorten the way back.

## Figures

Six antennas on 15 machines in five racks, as network namespaces on eight cores of a crowded host, with every network capped so that the busiest is 70% full. One run of each. All bytes were right.

| after the loss of a rack | worst, s behind | back after, s | redundancy whole after, s |
|---|---|---|---|
| before | 4.2 | 22.0 | 22.9 |
| with this alone, while the host was so starved that the run was 1.4 s behind before the loss | 29.2 | never | never |
| with the [balancer](load-follows-capacity.md), which moved shards in vain | 6.9 | 25.3 | 21.7 |
| with the balancer mended | 3.7 | 15.6 | 15.7 |

So this change's gain by itself is not known. In the last run the feeds had stood for some 2.6 s, and four racks' narrower code left the heads 0.3 to spare, which allows about 11 s.

After the loss of one machine, 30 s of log were not mended in 40 s. The aim is three times as fast as a log is written. Each shard needs seven of the nine others, so some come from heads, and those have a quarter to give.

## Left

- One machine still rebuilds each shard, and takes in k times its size. Different shards go to different machines, but one is not spread.
- Shards are fetched at their full width, though they are stored packed.
