# 2985: A switch from a feed that waits flagged samples

**Seen** once in CI, in `week_loses_no_sample.py waiting`: the next recording began with 985 flagged rounds of one antenna. The logs were gone, and two things give just that. A third turned up beside them.

| | cause | remedy |
|---|---|---|
| 1 | The new run learnt that a machine had samples only from its report. If that was late, or the machine counted as down for a moment, the head flagged all before the first sample that it knew of. A wait of 1.5 s was meant for this, but only at round 0. | The head also asks, and so awaits, each machine that another run lists for the same command. One that has yet to look at its streams denies nothing. |
| 2 | The new run took up what the old receivers had at that instant, and the old run was stopped at once. If the new run listened elsewhere, what came while its receivers started was flagged. | A stream that is taken up counts as closing, which gives 3 s more. `switch --give-up` stops the old run once the new receivers hear, or after 10 s. |
| 3 | The script took `acked` for the end of the old log. While a feed is closed that is only what a machine that is up can prove. The log had a second more, and so the receivers had let go of it. | Nothing is lost: the old recording has those rounds. The script now reads that to its true end, and the new one from there. |

The third showed in 1 of 3 runs once the script rested for 2 s before it killed the agents. The first two showed in the simulator at once. Six plain runs on a starved host showed none.

**Wrong guesses.** 985 rounds are two seconds less one block of the ring, which spoke for the third. But the next receiver to start in such a wait also begins about 1,000 rounds after `acked`.
At first only machines that were up were asked. A run starts at the moment when a slow machine is found down, so that left out the very one.

**Not taken.** Listing every machine for a new run is 300,000 entries for 600 machines and 512 feeds. Waiting 10 s at every start would delay each ordinary switch.

**The price.** While a stopped run lists a machine that is off, a new head of the next run waits `--hold` for it, once, at its first gap.

**Tests.** `GivingUp.*`, in `tests/sim/failover/receivers_test.cpp`. They fail without the wider asking, the 3 s or the wait for the receivers. None shows a machine that is asked before it has looked.
