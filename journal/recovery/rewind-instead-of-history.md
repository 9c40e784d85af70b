# Everyone rewinds; no link keeps a history

## The problem

A restarted node needs its state from a checkpoint and every input frame since. The starting design had writers keep
those frames as history on links between machines, and rewind only the nodes that could not be served from it.

Two things were known against it before any code was written. A bare program with no runtime lost half its rate when it
kept 8,192 frames on each link (30,000 to 32,000 rounds/s fell to 14,000 to 15,000), because the frames no longer stayed
in cache. And with 600 machines nearly every link crosses a machine, so "only between machines" would save little:
615 links at 82 MB for each second of history.

## The options

1. **History on links between machines, and a rewind that spreads upstream on request.** Not built. It needs a protocol
   for who rewinds whom, a fallback for history that has run out, and readers that skip repeats, all of which must hold
   when several neighbours fail at once.
2. **Rewind the failed machine only**, with history on its incoming links. Simpler, same memory. Built later, as a prototype.
3. **Rewind everyone.** Every node goes back, in its own process, to the latest checkpoint, and the graph replays from
   the input log. Built.

The argument for 3 is that in lockstep nobody gains by being spared. While the failed node replays, every other node is
stalled within a bound or two of where it was. If they have their own cores, they can replay beside it in the same
time. So history buys a shorter gap only when nodes share cores, and it is paid for in every round.

Options 1 and 2 were rejected on that argument and on the figures above, not on a comparison of finished designs. The
prototype has since shown the argument to be [partly wrong](#both-ways-measured).

## What it gave

First measurements, on one shared 32-core host, where the argument is weakest because all nodes share the cores:

| fault | longest gap in the output |
|---|---|
| 7 nodes killed among 900, at 10,000 rounds/s | 0.52 s |
| a machine lost for good at 20,000 rounds/s, 3 different machines | 0.56 s |

[the figures of the time](../frames/earlier-figures.md) has later figures, and those from real machines.

It also made one case of many. A killed node, several neighbours, a whole cycle, a crash during recovery, a lost machine
and a restart of everything all end in the same step: the coordinator names a cut and a new generation. A generation has
its own shared memory and its own connections, so a zombie has nothing to write to.

## What it costs

- A rewind goes back as far as the last cut, so cuts must be frequent and therefore cheap: see
  [where-to-cut.md](where-to-cut.md). One node with a very large state makes them rarer for its whole part of the graph.
- Replacing a node needs one write to etcd. While etcd is down a healthy graph runs on, but one that loses a node waits.
- Separate parts of a graph have their own cuts, but are all rewound together.

## Both ways, measured

`experiments/links/README.md` is a small runtime with options 2 and 3. It cuts every 2,048 rounds, and history is
4,096 frames, or 17 MB, on each link between machines. It has no disks, coordinator or real network, and survives only a killed
node; its README lists all that it leaves out. Every output frame was checked. The designs ran the observatory in turn, on one
32-core host **that was very busy**, with a load of 80 to 280. The rates say little; CPU, memory and work redone are steadier.

| machines | design | rounds/s | µs of CPU a round | MB |
|---|---|---|---|---|
| 8 | everyone rewinds (chosen) | 16,876; 16,646; 9,666 | 793; 795; 896 | 372 |
|  | history | 16,755; 7,202; 16,933 | 794; 922; 812 | 773 |
| 64 | everyone rewinds (chosen) | 7,419; 3,286; 4,649; 3,653 | 1,515; 1,284; 1,292; 1,430 | 424 |
|  | history | 2,975; 5,155; 4,075 | 1,319; 1,222; 1,491 | 1,797 |
| 600 | everyone rewinds (chosen) | 1,419; 5,912; 1,882 | 4,061; 3,889; 3,750 | 907 |
|  | history | 2,591; 2,017; 5,778 | 3,715; 3,564; 4,086 | 11,072 |

Each run below has six kills, of the same nodes at the same rounds. Work redone is rounds, added up over the nodes.

| machines | design | median gap in the output, ms | longest | work redone for a kill |
|---|---|---|---|---|
| 8 | everyone rewinds (chosen) | 112; 229; 62 | 137; 809; 107 | 726,714 |
|  | history | 48; 23; 103 | 60; 41; 139 | 85,573 |
| 8, with 4 cores each | everyone rewinds (chosen) | 112; 85; 210 | 163; 167; 386 | 708,869 |
|  | history | 56; 27; 62 | 110; 46; 100 | 84,906 |
| 64 | everyone rewinds (chosen) | 80; 88; 103 | 128; 126; 202 | 735,141 |
|  | history | 20; 18; 14 | 39; 24; 27 | 17,040 |

**History wins after a kill.** Its gaps are 2 to 5 times shorter, in medians, and it redoes 8 times less work on 8
machines and 43 times less on 64. We had two things wrong:

- It costs no CPU that we can see. The halved rate came from history on all 915 links. Here it is only on links whose
  frames the kernel copies anyway.
- It wins even when each machine keeps to its own cores, where we had argued that nobody gains by being spared. We think
  that this is because a machine alone replays at its own speed and from its own latest cut, while the whole graph goes at
  the pace of its slowest, from a cut that all have reached. We did not separate the two.

**The rewind of everyone stays, for now.** History saves about 60 ms of a gap. Losing a machine costs 0.6 s or more, most of it in
noticing, and history cannot shorten that part. It takes twice the memory on 8 machines and 12 times on 600: 11 GB, of
the 16 GB that the graph may use on one host, and that is for only 0.2 s at 20,000 rounds/s. Above all it is a second way to
recover and not a replacement, since a lost machine takes its history with it, and two neighbours that fail together need the first way still.

It would pay where replay is slow: with large states, and so rare cuts, or on machines that are near their limit, where we have
seen gaps of 1 to 2 s. Spread over real machines, its memory is only 17 MB for each outgoing link.
