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
