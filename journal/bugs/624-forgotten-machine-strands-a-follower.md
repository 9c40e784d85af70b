# 624: a follower still hung on a restored cluster that had once retired a machine

**Cause.** The fix of [564](564-follower-hangs-on-a-restored-cluster.md) waited for every machine in the record, also one that was drained or forgotten.

**Fix.** It waits only for those in service (`client/cluster_view`).

**Test.** `tests/system/recovery/follower_ends_beside_a_forgotten_machine.py`.

**Found by** an independent tester, attacking that fix.
