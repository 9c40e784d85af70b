# A shortage is waited out, unless the graph never started

The checker let one agent of four open no descriptors for 3 s, and killed a node meanwhile (`descriptors`, seeds 657388 and
905306). The whole observation failed, for good: "machine m1: cannot make shared memory". We had read every such error as "the
graph does not fit", which is right at `submit` and wrong in the middle of the night.

- **Let the agent exit, so that its work moves.** Its supervisor restarts it, its nodes come home three seconds later, and it
  exits again. A graph that fits nowhere would do that to every machine, and take their logs down too. Not built.
- **Drain the machine automatically.** If one failure leaves too little memory for the graph, that drains one machine after
  another, and the drains outlast their cause. Not built.
- **Try again within the generation.** Some nodes may have their assignment by then, and a generation is given only once. Not built.
- **Say what is lacking, wait a second, and call the generation broken.** Chosen: the usual rewind is the retry, and it
  looks at the placement again, so a drain or a machine that returns ends the wait.

In the first generation the run still fails at once, with the same message, since somebody is there to read it and nothing is lost.

Both seeds now hold. Often the agent stops anyway, and its work moves. The hunt has the fault too, as "use up memory".
A shortage that lasts is not routed round: the graph stands until an operator drains the machine.
