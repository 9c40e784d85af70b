# 859: Just after `recover`, a status could be of no run, with no counts

**Cause.** A status that was asked for during a recovery was settled at once, as one of no run. It went out only after the machines' next reports. If the recovery had ended by then, nothing in it said that there had been one.

**Fix.** Such a question is looked at afresh in each step, until it is answered.

**Test.** `AbsentAndOld.AStatusThatIsAskedForDuringARecoveryAndGivenAfterItHasTheCounts`, which was seen to fail without the fix.

**Found by** its author, by reading, after a status had once been seen to fall back just after `recover`. No record of that was kept, so it may have had another cause.
