# 526, 527: a follower went on past a seal that had cut off rounds that it had given out

**How it showed.** etcd and every disk were put back to snapshots, or `seal --accept-loss` reopened a feed short. Other samples were fed. A `read --follow`
that had kept running exited 0 with rounds of two histories.

**Cause.** A client took any plan that followed from its own for having all the input that it had been told of.

**Fix.** It notes how far it had read when etcd last showed its plan. If a later plan ends that plan's epoch of a feed short of that, it exits 1 (`client/cluster_view`).
What it has read since is [covered too](560-561-paused-follower-splices.md).

**Test.** `tests/system/recovery/follower_refuses_a_restored_cluster.py` and `tests/system/recovery/follower_fails_across_a_short_seal.py`.

**Cost.** It also stops if the same samples are fed again, since it cannot tell.

**Found by** an independent tester of the operator's tools.
