# Whose disk it is

## The problem

An agent deletes the log files for which the plan gives it no duty. That is how a second copy that has moved elsewhere frees its space,
and it is safe, since a holder leaves the plan only once two others have all of a segment. But the argument is about a machine's
*name*, and the files are on a *disk*. Every fault that we had simulated kept the two together: disks came back empty, old or damaged, but
always to their own machine.

The checker's author swapped them, as renumbering hosts or a wrong mount would. A feed's two disks spent five seconds in two other
machines, which found files that were none of their business, and tidied them away. In three seeds of three, acknowledged input was lost for
good (`swapped_disks`, seed 27813: "has lost both copies of rounds 0 to 6116"). No disk had failed.

## The options

| | |
|---|---|
| Let duties follow the disk's identity, and not the name. | It would even keep the run going. But a holder is a machine everywhere in the plan and in the seal's proof, and a name that gets an empty disk must still be told what it lacks. Not built. |
| Delete only what this process has seen itself relieved of. | Files would be left for ever by a machine that was down when its duty ended, which is the usual case. Not built. |
| **Put the name in the folder's label, and refuse to start under another.** | A few lines. The machines stay down, which the cluster knows how to bear, and the message says which name to use. |

## A copy that nobody counted on

The same deletion had a second victim. A holder died and was replaced, a round was then damaged on both new copies, and the old holder came back with
that round sound, and deleted it. That is three faults, and the loss was named, but we promise that one sound copy is enough. It now keeps
such a segment while the plan shows a holder down or a round lost or suspect, and the coordinator lists it again if it has a round that the others lack.

## What is left

A folder whose label has been lost or damaged counts as a new disk. With a wrong name too, it [used to lose its copies](../bugs/1300-folder-without-a-label-lost-its-copies.md).
