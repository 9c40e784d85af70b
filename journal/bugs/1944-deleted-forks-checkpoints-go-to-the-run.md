# 1944: Deleting a fork gives its checkpoints to the run

**How it showed.** Rounds that a forced seal gave up return as a fork, and the operator deletes it, as he is told to. The fork's checkpoints and records then appear in the run's folder. At its next rewind the run starts from one. If it has saved nothing beyond that, it goes on with wrong bytes under a clean status. Otherwise it fails as "not deterministic", and audits as `different`.

**Promise.** Promises 1 and 4: the output for a round is the same in every run, and is never wrong.

**Cause.** `remove` overrules the fork, so the run's plan has seen it and covers it. `PlanFiles::plan_covering` prefers that to the tombstone, and `has_taken_from_kin` carries the fork's files over. `first_end_since` finds all input common, since the two part within one epoch, which both have ended.

**Fix.** An epoch that the plan has ended earlier than the version did counts as a parting, though both have an end for it.

**Cost.** None.

**Test.** `tests/system/recovery/deleted_fork_leaves_the_run_no_checkpoint.py`.

**Found by** a tester of the operator's tools.
