# Lost output is computed again, into its old segment

## The problem

The checker cut the power, and gave old disks to both machines that had synced an output's last rounds. The third member had lagged.
Status named 355 rounds as lost, and every reader stopped at them, though the input and round 0 were there. The scenario was then changed to avoid
the case, which fixed nothing. The same held for a round damaged on all three disks, and for a run that was stopped while an output caught up.

## Where the frames go

| option | verdict |
|---|---|
| Seal the tail before the hole, and catch up as [after an abandoned tail](outputs-catch-up.md). | Covers only the last rounds, and `saved` would go back. On paper. |
| Cut the segment in three, and give the hole an epoch of its own. | Epochs would no longer rise along a log, which the seal, the reader and the merge all count on. On paper. |
| **Write them into the old epoch.** | An output's frame is the same whoever makes it, so this is one more kind of repair. Built. |

The head stores them, and acknowledges them to the node's pump only once the plan shows that they can be read. So a head that dies in between costs a resend, and
no second replay. The other holders fetch them as they would any missing round.

## Who computes them

A second set of nodes beside the live ones would not hold up new output. But it is a second placement, with its own failures, on machines that are sized for one.
A rewind was there already, so the run goes back to the last checkpoint before the hole, and leaps to its latest when the hole is filled.
At first new output waited for as long as the replay took. Since [bug 795](../bugs/795-old-output-holds-up-new.md) the two take turns.

Two rules keep the cure from being worse than the loss:

- **Only rounds that the replay can reach are listed.** One that came to a stand at a lost round of a feed would stop the whole run for good.
  The reach is where the graph rests when each feed stops at its next gap.
- **Holders that are away are waited for as long as the replay would take,** and not while the output is still catching up. If they return, it is called off.

A run that has ended keeps its state. Its nodes run without a schedule, as far as is owed, and what they make for other outputs is thrown away,
so that no reader finds an output longer than the one that it was told had ended.

## What we got wrong

- Under barrier pacing a graph rests at the first gap of any feed, without the links' delays. Four of 1,500 seeds waited for rounds that never came.
- The first version began a replay for absent holders while the same output was catching up. On an overloaded host, `absent_output` then saw no new output for 32 s.
- With two old disks and a note in etcd that was a second behind, the seal took the laggard's end for the output's, and for some seconds `read` ended 20 rounds short with exit code 0.
  The strict `two_bad_disks` found that. Now, once too many members lack a round that is known to be saved, none is believed: the output catches up as far as its input goes.
