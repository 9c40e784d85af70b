# 904: A drain deleted the third copy of input while other machines were away

Three of six machines were off, and one of the rest was drained. It deleted its copy and was released. The loss of the other two disks then lost acknowledged input.

**Cause.** A segment was full with as many copies as there were machines at work, down to two.

**Fix.** Among five or more in service, a feed's segment needs three (`Survey::wanted`).

**Tests.** `tests/system/logs/drain_keeps_the_third_copy.py`, and `TwoOfFive.AreNotAllThatADrainLeavesOfAcknowledgedInput`.

**Cost.** Such a drain waits until a third machine is up.

**Found by** an independent tester of the log.
