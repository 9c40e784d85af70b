# Cuts at fixed rounds, and a start that waits for nobody downstream

## The problem

[On 150 real machines](../frames/deep-links-on-real-machines.md) a lost filter bank went back about 6 s, and read 300 MB of its feed from shards. Three things made its cut so old.

- A cut counted only once every node had taken it and the output was saved that far. With deep links the last node gets there seconds after the first.
- A snapshot was not copied to another machine until its cut was whole, so that a machine's snapshots would travel together.
- The coordinator named each cut, and only while every node was running in the present generation. So failures that came faster than that kept any from being taken, and each went back further.

## The design

**Every node takes a snapshot at each multiple of a period.** The period is a power of two, so nodes that have heard different ones share the multiples of the larger.
That answers [the case against a fixed grid](where-to-cut.md), which was that no one spacing suits every graph: the coordinator measures the rate, and hints.
Each snapshot is copied at once.

**The cells that go back need only their own snapshots.** The coordinator tries each pending cut, and picks the one that takes the fewest nodes back, and of those the newest. The whole cut is among them, so it is never worse than before. A cut will do if

- each node that goes back has a snapshot there, has its outputs saved that far, and has left its records of the stretches before it;
- each writer that stays has the history since;
- each reader that stays has *received* the frames before it. It need not have read them.

A restarted node runs as fast as it can until it is where it had been; its clock would allow twice the slowest node's rate. Its feed is read up to the members' commit mark while the log is being sealed.

## Choices

| question | chosen | instead of, and why |
|---|---|---|
| A cut for each cell, or for each generation? | For each generation and part. | Cells that go back together are nearly always linked, and then need the same cut. Cells that go back at different times have different ones anyway. |
| A cut for each node? | No. | A filter bank that shares a machine with an engine must make again what the link between them held, so it has to go back that link's delay in any case. Only saving that link's frames would avoid it. |
| Must readers have passed the cut? | Received, only. | An engine's reader is a whole delay further from the cut, which gives back all that was gained. The price is that a restarted writer cannot take its ring for empty, so the plan says how far those readers had got. |
| Who thins out cuts that pile up? | The coordinator: the newest stays, and those that are multiples of the largest powers of two. | Each agent could. But a keeper would then drop what it is told to fetch, over and over. |
| What stops a flood after a stall, or in a replay? | A node may go three periods beyond where its agent last saw it, or one if its state is large. | A timer in the node would make nodes skip different cuts. |
| Copies that cannot keep up | The period grows while cuts come to nothing. | |

## What it gave

In the simulator, with links of 2,048 rounds at 1,000 rounds/s (`tests/sim/failover/confined_test.cpp`), a machine with a feed and an engine now goes back under 2,650 rounds, where a whole cut is over 4,096 old.
A writer that is alone on its machine goes back under 400. Sixty kills in 6 s leave the safe checkpoint as young as without them.

With 64 antennas on 75 real machines, a killed node was back where it had been in 0.6 s, and a lost machine's in 0.9 to 2.1 s. No gap was over 0.16 s.
A rack of five took 5.0 s, and left a gap of 1.87 s. Its logs were open again after 0.8 s, so the rest was the replay; why that was slow has not been traced.
On five cores of a host at a load of 170 to 260, 38 agents behind deep links hid none of three faults: the longest gaps were 2.2, 5.5 and 2.7 s, and 5 to 11 nodes went back needlessly. The build before gave 4.6 s and 75 nodes there.
The newer cut, the free clock and the early reading were not measured apart.

## Noticing sooner

Timing a failover by the coordinator's log showed that much of it passed before anything was decided. Two waits were cut.

- A machine that hung up had 100 ms to dial again. The coordinator now dials it, and if nothing listens it has 25 ms.
- A coordinator that hung up had 350 ms, unless the first in turn had a trunk to it. It now has 70 ms whenever its machine shares a graph.

Six agents on one host ran 54 nodes at 20,000 rounds/s, and one was killed. These are ms after the kill. The earlier runs had five busy cores, and the later a host that lacked 8 of its 32, so only the first column compares.

| the machine of | the rewind is decided: before; after | its feed's log is open | gap in the output |
|---|---|---|---|
| a feed | 133; 108, 109 | 233, 232 | 246, 298 |
| the middle of the graph | 135; 143, 131 | 337, 257 | 398, 275 |
| the output, and the coordinator | 534; 138 | | 286 |

**The aim of 250 ms is missed.** The second change gained 0.4 s. The first shows in the simulator, and hardly at all here: most such machines are still set aside for their silence first.
Our guess is that a killed agent's connections close only once the kernel has freed its memory; that was not checked.

With three states of 200 MB (`bench/large_state.py`, one run on that host, every byte right), the output paused for 256 ms when a node was killed, 462 for two killed 150 ms apart,
613 for a machine killed, 563 when it returned, and 917 for one frozen. [Before](rewinding-large-states.md), a machine cost 1.5 to 1.7 s.

## Who dials

A machine of 38 was frozen, and 420 connections were made. By their traffic: 124 were the probers', 142 fetches of snapshots, records and shards, 72 from heads to the members of the eight logs that were sealed, and 67 the trunks of two new cells.
A machine now has at most two fetches under way from another, and the prober keeps those sources from one map to the next. Heads still dial every member anew in each epoch, and the prober then checks each.
The aim is 228. Before those two changes, runs made from 106 to 522 for one fault, and after them one made 401 and 417. So they gained nothing that one run could show.

Logging each dial by its caller showed more. Of 211 by the probers, 112 checked that a peer could still be dialled, just after something else had dialled it and been answered.
Only a dial that has brought no answer is now checked. In one run each, on five busy cores, the checks fell to 52, and the connections that were left after a freeze from 361 to 286. **The aim of 228 is missed there.**
The rest were about 80 from heads to members, 70 trunks, 60 for shards, 34 new probes and 24 for snapshots. A cell that is ready before its peer also dials it again every 5 ms, which that count does not show: 633 dials for one loss.

A head could keep its members' connections from one epoch to the next, which would save 60. But while a successor is being written it needs both at once, so they would have to carry two epochs. That was not built.

## After the verdict

These are ms after the rewind was written, from six failovers at 20,000 rounds/s. The five cores were shared, at a load of 60 to 200, and the run was a second behind before any fault.

| phase | ends at |
|---|---|
| the machines that take in orphans have ended their old cells | 1 to 25 |
| the last of them has its snapshots | 31 to 174 |
| its trunks are up | 151 to 202, where they were seen |
| the output is past where it had been | 122 to 364 |

A fetch of snapshots takes 2 to 5 ms, so the second phase was something else. Each old cell has 170 to 330 MB of history, and freeing it takes 30 ms of a core for each 256 MB.
That fell to whichever loop or node let go last. A thread now does it, 0.4 s later.

| the gap, in twelve failovers each, by turns | least | median | most | at most 250 |
|---|---|---|---|---|
| before | 161 | 310 | 397 | 3 |
| freed later | 146 | 268 | 469 | 3 |

In six of each before those, on a still busier host, the medians were 272 and 316, the other way round. So only the saving of CPU on that path is sure, and **250 ms is not reached on a busy host.**

**Machines that take in orphans still go back with them.** A machine has one cell of a run, with one region and one trunk to each peer, so new nodes mean a new cell. A second cell beside the first would need trunks, reports and plans
to name cells and not machines. Giving all orphans to one machine would send fewer nodes back, but double its load. Neither was built then; [the first was later](several-cells.md).

## What went wrong

- With 200 MB states an agent held 2.8 GB, since the usable cut was kept on top of the pending ones. It now counts among them.
- Early cuts brought out two older stalls on full disks. A first checkpoint that is too early to free a file is refused, and no later one was ever chosen.
  And a restarted agent got its room back only after the seals, by when a record could have taken it: 3 runs of about 46 stood for good, and none of 48 since.
- We expected a cut for each cell to need a new field for each, and the clock's limit to be the only thing in a replay's way. It needed one field for each part, and a ring that starts full.

## Planted bugs

The simulator now raises zombies and loses histories on purpose. Each of these was switched on in turn, and hunted from seed 1.

| bug | seed | caught by |
|---|---|---|
| take a cell that was replaced for its successor | 101 | `protocol` |
| serve frames that the history has lost | 33 | `finishes` |
| send a restarted reader more than its bound | 5 | `protocol` |
| keep a cell whose nodes have changed | 13 | `finishes` |
| forget that a cell broke as it was kept | 358 | `outlasts` |
| start a cell beyond the output that it has saved | 30 | `settles` |
| let a restarted writer outrun a reader that is behind | 27 | `bound` |
| start a cell at a cut of which it has no snapshot | 2 | `settles` |
| read a closed feed beyond its commit mark | 20 | `two-drives` |

Two more cost only a retry or a record, and are caught by chosen faults in `confined_test.cpp`: starting beyond what a reader has received, and beyond a record that was lost.

## What is left

- Held, safe and retained cuts are one kind of snapshot with different lifetimes, but a stretch's record is still taken, stored and copied apart. It carries fingerprints, and its stride is no power of two in stored runs. [It stays so](records-and-checkpoints.md).
- Snapshots are still fetched on the coordinator's order, and not pushed. That makes a copy about two report periods later, and none is made while there is no coordinator.
- The coordinator made its table of snapshots anew in each step, which was a quarter of its time among 499 machines. It now makes only the changes; the gain has not been measured.
- One large state still makes cuts rare for its whole part.
