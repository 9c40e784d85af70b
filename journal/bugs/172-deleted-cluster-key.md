# 172: `recover` after the cluster's key in etcd was deleted made every agent exit

**Showed.** With `/tidelock/cluster` deleted and one machine away, every agent exited during `recover`, and again at every start.
With no machine away nothing exited, but a closed run's copies were looked for on the wrong machines.

**Cause.** A run's records name machines by their numbers in the cluster's record. That was begun anew, with the machines in another
order, and closed runs were still loaded from their old records.

**Fix.** A plan carries a hash of the names that its numbers stand for (`Numbering`). Records that do not fit the cluster's count as
lost, for the coordinator, the agents and clients alike, so the run is taken from the disks.

**Tests.** tests/system/recovery/agents_survive_a_deleted_cluster_key.py, and the two `AClosedRun` tests in tests/sim/recovery/after_etcd_is_lost_test.cpp.

**Cost.** A field in the plan.

**Found by** the review that listed the known bugs at c29404f.
