# 564: a follower hung, in silence, on a cluster that had been restored

**How it showed.** etcd and every disk were put back to snapshots. The run was fed again and ended, and `read --follow` never did.

**Cause.** A client that sees another history waits for a recovery to settle which is the run's. When everything is restored together, none comes.

**Fix.** It exits 1 once the other history has gone on for 15 s with every machine in service up (`client/cluster_view`). While a machine is down it still waits, since that may bring the first history back.

**Test.** `tests/system/recovery/follower_ends_on_a_restored_cluster.py`.

**Found by** an independent tester, attacking the fix of 526.
