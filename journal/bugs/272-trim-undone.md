# 272: a trim was undone by a recovery

**How it showed.** `tidelock_sim --analysts --shifts --seed 92102105`, at c29404f.

**Cause.** The other disks were full, so the plan with the trim was on one only. A recovery went on without that one. When it came back, its trims were taken over only by a plan that was still unproven.

**Fix.** The trims of outputs are taken over in any case (`cluster/reconcile`). A plan that has gone on keeps its input, since it may no longer have the checkpoint that stood in for that.

**Test.** `AfterEtcdIsLost.ATrimThatOnlyALateDiskKnowsOfStands`.

**Found by** the review that listed the known bugs at c29404f.
