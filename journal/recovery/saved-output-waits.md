# Saved output waits for its witness

To seal a log, a holder that has restarted needs its partner, because it cannot tell whether its disk is old. Feeds always waited. Outputs
did not: they are deterministic, so whatever an early seal cut off could be computed again.

The simulator counted how often that cut off rounds that a client had been told were saved: 16 times in 200 seeds, whose faults overlap
heavily. Each time `saved` went backwards. Worse, the rounds can be made again only while a checkpoint or the input before them survives.
In seed 7 of the first hunt the input did not, and rounds stayed lost.

A middle way would seal early if the restarted holder has all that the coordinator's mark shows, and a usable cut exists. It narrows
the window to about a second and does not close it, and the promise would need a footnote. So we chose one rule for all logs.

**The price** is an operator. If one machine of a pair is gone for good and the other restarts before the seal, the output stays closed, and status
says so, until `tidelock seal --output`. The simulated operator was needed 11 times in 200 seeds before, and 909 times in 5,000 after. A graph
with feeds already needed one for the same double fault.

That price proved too high. [Outputs now catch up](outputs-catch-up.md): the plan records what an early seal may have cut off, and no read ends short of it.
