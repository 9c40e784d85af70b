# 997: A fork takes a pin along if the run has trimmed the start of its span

A rack that was recovered alone was given a pin that began in rounds which the absent machines had trimmed, and ended in rounds still to come. When they returned the pin was lost, and those later rounds were trimmed too.

**Cause.** The fix of [996](996-fork-takes-a-pin-on-rounds-to-come.md) gave the run only those pins of which it had trimmed nothing, and which the fork had not reached.

**Fix.** One rule in place of both conditions: the run gets every pin of its fork, as far as it has not trimmed the span. The fork keeps its own, so the union of the two histories' pins is kept.

**Test.** `tests/system/recovery/pin_whose_start_was_trimmed_keeps_the_rest.py`, and `Reconcile.ARunGetsEachPinOfItsForkAsFarAsItHasNotTrimmedIt`.

**Found by** an independent tester, who attacked the fix of 996.
