# 324: A guessed end made a fork of the run's own past, which could not be read

After `seal --accept-loss` etcd was put back to an old snapshot. The plan in that became a fork, whose rounds had long been trimmed and were called lost.

**Cause.** While a feed's end was guessed, every epoch that any recovery had ended was in doubt, and not only the last.

**Fix.** Only those that end where the guess does.

**Test.** `Reconcile.AGuessCastsNoDoubtOnAnEpochThatEndedBeforeIt`.

**Found by** the review that listed the known bugs at c29404f, as a suspicion; and a fuzzer that feeds several histories.
