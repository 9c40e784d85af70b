# The list of receivers

**The problem.** Samples could not move, so the head was moved to them. `standbys.cpp` chose a standby, a reserve and former sources by 18 tests on 18 reported fields,
and overrode the head's place. Bugs 2222, 2223, 2224 and 2226 were each a state that one of those tests had not foreseen: a stopped run, a receiver with no process, a closed feed.

**The decision.** The head pulls, so the coordinator has only to say who may have samples. That is one list for each feed (`coordinator/feeds/listeners`), kept by the same rules
whether the feed is open, closed or unproven. The head follows its node, and the logs' code has lost its exceptions for it.

## The rules, and what else was weighed

None of the alternatives was built, so these are reasons and not figures.

| rule | the alternative | why not |
|---|---|---|
| The listeners are ranked, and the best one or two stay. One more is tried while any of those is flawed. | Named places: standby, reserve. | Each pair of places needed a rule for swapping them. |
| The node's machine listens for as long as it is fit, even if it is deaf. | Close it, and try it again now and then. | Each try changes the plan, and the moment when it begins to hear is missed. |
| While nobody hears, only a trial or a drained machine is closed. | Close whichever ranks last. | With one address and a silent antenna, that may be the only machine that the packets will ever reach. |
| With no standby, a listener on the node's host counts as beside it. | Always start one on the node's machine. | Under `tidelock run` it could never bind the port, and status would never be clean. |
| A machine that is down leaves once another has heard since before the oldest unlogged sample. | Leave when the log passes the successor's first round. | A successor may have early samples, and then a gap that only the absent machine can fill. |
| Samples count against a clean status once they have waited 3 s. | Once they span so many rounds. | A graph need not state a rate. Time is measured by marks: the furthest unlogged round is noted, and the wait ends when the log reaches it. |
| `drain` waits for unlogged samples, and not for kept ones. | Wait for both. | One late packet would bar a machine's drain until its run was deleted. |

## What the first real runs found

The simulator's receivers answer at once. Of 112 cases with real ones, 11 failed at first, for these reasons:

- **A closing bookmark ended after a fixed second.** A receiver goes on to the end of a second to prove its rate, so under load its last samples came later, and were deleted.
  With twelve clusters on six cores, 7 of 12 changes of command lost 45 to 303 rounds. My first guess was a race in the coordinator, and I tightened that in vain.
  Now a bookmark ends when its receiver has, and 10 of 10 lost none, under a somewhat lighter load.
- **A stop dropped "the last two seconds", reckoned by the graph's rate.** With a rate that was 40 times the stream's, that was the whole backlog. Now nothing that had gone to the disk is dropped.
- **A command that takes 5 s to listen** was given up after 3 s on every machine. It now has 20.
- **Twins on a unicast port** cannot run the old and the new command together. They are closed and opened in turn, once the new command has started somewhere.
  A second change made the machine on trial stuck too, and it was kept as the proof, so none was ever given. It is now closed, and tried afresh.

## Typed sources

`Source::from_command` is the one place that looks into a command, for graph files and stored plans that do not give the kind. It finds `tidelock receive` anywhere in the line:
the project's own tests had it behind `exec`, `sleep 3;` and `test … &&`, so users' lines will too. Going by the first word would have taken their twins away without a word.

A standby for any other command is refused at submission, and not ignored: ignoring it is safe for `feed`, but not for a script that wraps `receive`, and the two look alike.
It is not refused when the file is read, since archives have such graphs.

## `--bridge`

A stated default would refuse small disks: an antenna writes 295 GB an hour. A share of the free room that is worked out at each step shrinks as the disk fills, and so never binds.
So the default is an hour or a tenth of the free room, whichever is less, fixed when the first receivers are listed.
