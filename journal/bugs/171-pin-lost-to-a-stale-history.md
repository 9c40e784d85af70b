# 171: a recovery gave up pinned rounds that another history had trimmed

Machines that had missed a pin, or a resumption without `--retain`, served an old snapshot and trimmed those rounds. `recover` then dropped the version that
still had them, and status was clean and listed the pin.

**Cause.** Versions were compared by their input's ends alone. A trim in either was taken for the run's, whatever orders the trimmer had missed.

**Fix.** `held_against` (cluster/versions) gives the rounds, of any log, that a version keeps for a pin or a retention that the other has not seen. The two are
joined on trial, and if the result lacks any of those (`stands_in_for`) both are kept, one as a fork. A fork is not found redundant while it has such rounds.

**Test.** `AMissedOrder` in tests/sim/recovery/what_versions_keep_test.cpp, with a pin or a retention, with and without a feed, and with etcd old or empty; and tests/system/recovery/pin_outlasts_a_stale_history.py.

**Cost.** A plan records the shortest retention that has trimmed it. Such a run has a fork until an operator deletes one of them, though their bytes agree.

**Found by** the review that listed the known bugs at c29404f.
