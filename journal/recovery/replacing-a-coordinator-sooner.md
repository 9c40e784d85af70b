# Replacing a coordinator sooner

## The problem

Behind shallow links a lost machine left [a gap of 0.40 s](../frames/one-host-after-the-crew.md), where the aim is 0.25. All times here are from the logs of 6 machines at 2,000 rounds/s, on five cores of a busy host.
An ordinary machine that was killed was down, and its rewind written, after 0.036 and 0.14 s; in the second run its process took 0.07 s to go. The nodes were back 0.12 s later. The slow case is the coordinator's machine.

## Options

Seconds from the signal, in three runs.

| design | killed: a successor | the rewind | every node back | frozen: a successor |
|---|---|---|---|---|
| as it is | 0.11; 0.12; 0.12 | 0.14; 0.16; 0.17 | 0.27; 0.30; 0.28 | 0.47; 0.47; 0.48 |
| The next in turn watches the pulse before the trunk is silent, and all ask etcd every 6 ms. These two were not measured apart. | 0.15; 0.12; 0.12 | 0.18; 0.15; 0.16 | 0.31; 0.31; 0.31 | 0.44; 0.39; 0.40 |
| Those, and it takes over at once if its second dial is refused. | 0.02; 0.02; 0.01 | 0.06; 0.08; 0.05 | **0.18; 0.20; 0.16** | |

The first two gain nothing for a kill. The third lets one machine that a firewall rejects depose a sound coordinator, so it was not taken. Commit 40bcf3a5 has all three as a patch.

## What was chosen

A successor still needs both signs: no directive, and no pulse in etcd. But the two waits had been adding up, and the wrong machine was waiting.

- **A pulse says when it was sent,** and an agent knows the coordinator's clock from its directives. If a graph waits and no pulse has been sent since the directives stopped, the patience runs from then, and not from the first look.
- **Up to 20 machines ask etcd every 6 ms** for the first 0.35 s of such a wait, and at once when the connection closes.
- **A watcher that misses the machine takes an eighth of its turn.** The next in turn often has no trunk to the coordinator, and so no reason to hurry. That is why the second design gained so little for a freeze.

They were not measured apart. Milliseconds until the rewind was written:

| | before | after |
|---|---|---|
| the simulator, nine moments in a pulse's period: killed | 128 to 149 | 64 to 80 |
| the same: power cut | 503 to 525 | 158 to 178 |
| 6 machines at 20,000 rounds/s on six cores of a busy host, in turns: killed | 135; 150; 192 | 101; 107; 95 |
| the same: frozen | 528; 502; 562 | 181; 155; 189 |

The reader's gaps in those runs were 0.29; 0.35; 0.43 s before and 0.29; 0.23; 0.20 after for a kill, and 0.62; 0.65; 0.75 and 0.35; 0.21; 0.24 for a freeze. The later build also takes fewer nodes back.
On an idle host of 32 cores, the longest gap for three lost machines was 0.22 s, in one run.

In the two worst runs the reader came 0.07 s after the nodes were back. It looks at etcd every 50 ms while it waits, and at its source every 25, which would fit. That was not changed.
