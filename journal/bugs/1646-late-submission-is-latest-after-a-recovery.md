# 1646: A delayed, interrupted submission becomes the latest run after a recovery or a deletion

**How it showed.** As in [1488](1488-late-submission-becomes-the-latest-run.md), dusk arrives after dawn, and commands go on meaning dawn. But after `recover`, or once a third run has been submitted and deleted, a `feed` with no `--run` is acknowledged for dusk.

**Promise.** Without `--run` a command means the run that was last submitted, and a late order undoes no later one.

**Cause.** That fix keeps only the cluster's `latest`. The late run still gets the higher `submitted_at`, by which `RunIndex::submitted_last` chooses anew.

**Fix.** A ticket carries the number that its order would have got when it was drawn. A submission that a later one has passed takes that number.

**Cost.** None. A late resumption must still rank after its own run's last order, so it can come last if that order was late too.

**Test.** `tests/system/failover/late_submission_is_not_the_latest_after_a_recovery.py`.

**Found by** a tester of the operator's tools.
