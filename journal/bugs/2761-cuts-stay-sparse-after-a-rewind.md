# 2761: Cuts stayed sparse long after a string of rewinds

**Kind.** Pace. The checkpoint lagged by 5 s more than the graph is deep, for 20 s after a partition had been routed round. A failure in that time would have gone back further.

**Cause.** The period grows while cuts come to nothing, and two things were counted as that which are not. One is the cuts that a rewind spoils.
The other is the time that the first cut of a shorter period takes to cross a deep graph: the period rose again before that cut had reached the last node.

**Fix.** The count begins anew when the coordinator loses track of the nodes. After the period has fallen, it waits until the last node is where the first then was.

**Left.** With 24 machines in two interleaved groups, finding the sides took 30 s in this seed, and 15 rewinds.

**Test.** `CutPeriod.ForgetsTheCutsThatARewindSpoiled` and `CutPeriod.StaysWhileTheFirstShortOnesCrossADeepGraph`. `Groups.ThatLoseEachOtherAreRoutedRound` found it.
