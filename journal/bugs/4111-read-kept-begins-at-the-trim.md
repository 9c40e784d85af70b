# 4111: The manual's recipe logged kept samples at the wrong rounds

**Seen.** `read --kept | feed`, from a run with `--retain`, put every sample too early by the rounds that had been trimmed.

**Cause.** `read` began at the trim, and `feed` at round 0.

**Fix.** `read --kept` begins at round 0, with flags for what was trimmed.

**Cost.** Late in a long night that is many flags. Give both commands the same `--from` to spare them.

**Test.** The case `trimmed` of `tests/system/sources/kept_samples_are_read_into_a_new_run.py`.

**Found by** a trial.
