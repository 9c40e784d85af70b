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
2. **Rewind the failed machine only**, with history on its incoming links. Not built either. Simpler, same memory.
3. **Rewind everyone.** Every node goes back, in its own process, to the latest checkpoint, and the graph replays from
   the input log. Built.

The argument for 3 is that in lockstep nobody gains by being spared. While the failed node replays, every other node is
stalled within a bound or two of where it was. If they have their own cores, they can replay beside it in the same
time. So history buys a shorter gap only when nodes share cores, and it is paid for in every round.

Options 1 and 2 were rejected on that argument and on the figures above, not on a comparison of finished designs.

## What it gave

First measurements, on one shared 32-core host, where the argument is weakest because all nodes share the cores:

| fault | longest gap in the output |
|---|---|
| 7 nodes killed among 900, at 10,000 rounds/s | 0.52 s |
| a machine lost for good at 20,000 rounds/s, 3 different machines | 0.56 s |

[docs/performance.md](../docs/performance.md) has later figures, and those from real machines.

It also made one case of many. A killed node, several neighbours, a whole cycle, a crash during recovery, a lost machine
and a restart of everything all end in the same step: the coordinator names a cut and a new generation. A generation has
its own shared memory and its own connections, so a zombie has nothing to write to.

## What it costs

- A rewind goes back as far as the last cut, so cuts must be frequent and therefore cheap: see
  [where-to-cut.md](where-to-cut.md). One node with a very large state makes them rarer for its whole part of the graph.
- Replacing a node needs one write to etcd. While etcd is down a healthy graph runs on, but one that loses a node waits.
- Separate parts of a graph have their own cuts, but are all rewound together.
