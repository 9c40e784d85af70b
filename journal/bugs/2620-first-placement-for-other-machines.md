# 2620: A run's first placement was meant for other machines

**Promise.** A node that names a machine runs there, with its output's head beside it. Other nodes are placed by the machines' racks and speeds.

**Cause.** The first placement is worked out off the coordinator's loop, and its answer is a list of machines' numbers. Machines that have just joined get their numbers in a proposal.
If another proposal was still being written, this one was dropped, and the next numbered them otherwise. The answer was then used all the same.
A named node was put right before it started, but its output's head stayed away until the cluster was calm, and then paused to move. That was the pause which [2591](2591-slow-head-seals-to-stay.md) left unexplained.

**Fix.** An answer is used only while each of its numbers stands for the machine that it was worked out for.

**Test.** `Policy.ASlowDiskLosesItsShardsWithNoPauseAndKeepsItsHeadAndNodes` failed for seeds 3 and 7, of 2 to 7. `Placer.GivesNoAnswerThatWasForOtherMachines` is the same without chance.
