# 173: a coordinator that restarted during `recover` barred every run

Two machines had been drained and forgotten. If the coordinator was restarted in the middle of a recovery, they counted as missing again, and no run took input.

**Cause.** The machines' standings come from the latest plan file, but which that was so far was only in the coordinator's memory. Its successor let an old run's file overwrite them.

**Fix.** It is in the cluster's record (`members_from`).

**Test.** tests/system/recovery/run_goes_on_with_a_new_coordinator_in_recovery.py.

**Cost.** The record's encoding has changed.

**Found by** the review that listed the known bugs at c29404f.
