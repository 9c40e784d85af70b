# Deep links and confined recovery on real machines

## The question

One host cannot say what a packet costs on cloud machines, or how often they stumble. With [quiet, deep links](quiet-deep-links.md) and [confined recovery](../recovery/confined-recovery.md),
what share of a bare program's rate do 128 antennas reach on 150 machines, do they hold 0.7 of it, and what limits them next? 150 is the size at which 66fdb0d failed.

## Every run

Two clusters of 150 cloud machines of 4 cores. Flat out, each run counts 14 or 15 s after 10 s of warm-up; those of 66fdb0d count 8 s.
Deep links that drain would flatter the reader, so the slowest node's rate is given too. The machines' speed wanders, and single runs say little.

| cluster | build | reader | slowest node | longest gap, s | centred | bare, beside it |
|---|---|---|---|---|---|---|
| 1 | 66fdb0d | 11,318 | 10,868 | 0.33 | 44% | its output was lost |
| 1 | quiet, deep links | 16,001 | 17,650 | 0.29 | 22% | the same |
| 1 | and clocks that steer them | 13,075 | 12,855 | 0.06 | 98% | 16,806; 21,944 |
| 2 | and leeway, aged beacons, direct writes and the new kernels | 19,066; 15,826; 14,367 | 19,279; 15,828; 13,909 | 0.27; 0.25; 0.38 | 6 to 14% | 16,178; 18,702; 16,264 |
| 2 | 66fdb0d | 8,238, with a rewind | 8,217 | 0.61 | | |

By medians that is 0.97 of the bare program. Every byte of the last build's four runs matched `tidelock reference`. The last four changes were not measured apart on these machines.

| asked for | build | saved | stalled ticks | longest gap, s | nodes that went back, of 385 |
|---|---|---|---|---|---|
| 9,000 for 30 s, no fault | quiet, deep links | 8,985 | 29% | 0.34 | none |
| 12,000 for 48 s, a node killed and a machine frozen for 3 s | and clocks that steer them | 7,739 | 3.4% | 7.38 | 5; 197; all; 3; all |
| the same | the last | 10,329 | 3.9% | 3.35 | 5; 3; 5; 6; 2; 8 |

## What they showed

- **The engines' clocks coasted.** A quiet trunk has thousands of frames and credits in flight, and a clock took those of its deepest link from the slack of its shallowest. It now reckons link by link.
- **Steering then cost a fifth of the rate,** against our guess. Every clock kept under the slowest capacity that it had heard of, and among 385 nodes one has always just lost its core: 13,000 rounds/s, where the usual filter bank could do 90,000.
  Such news also aged by 2 ms for a hop that took 200, so it went round for many seconds. A node behind deep links now claims more until it has a backlog, and trunks age the beacons. Flat out the feeds are then the limit, and the links run nearly empty.
- **197 nodes went back for one machine,** since a cell reported its shortest history, that of the link to the output's node, which nobody needed. Each writer now reports its own.
- **All went back when a machine returned,** since drawing a feed to its sender still halted everybody.

## What is left

- A machine that is lost is still seen. Its cell goes back to a cut that has crossed the whole graph, 6 s old at this rate, and reads 300 MB of its feed from shards while the live feed arrives. A cut for each cell would be seconds younger.
- An antenna that is sent from a machine which is set aside crosses the network once more, and drawing it back is a second recovery.
- In the two runs at 12,000, three machines were set aside as slow with no fault inflicted. Two had only slow disks, and should have kept their nodes.
- The kernel's threads and the tunnels take 1.2 of the 2.1 busy cores.
