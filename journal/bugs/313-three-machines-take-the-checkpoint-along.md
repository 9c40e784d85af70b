# 313: the graph stands still if three machines take every copy of its checkpoint along

A run began on three machines, and three more joined. Under a clean status, the first three went off at once. The feed went on, but the graph waited for one of them.

**Cause.** They had every copy of the checkpoint, and of the input from when the cluster had no others. New input survives three losses once it is in place, but the early input stayed a mirror of three.

**Fix.** Among five machines or more, sealed input that was mirrored gets a fourth copy, and status is not clean without it (`coordinator/facts/survey`).
So all input survives any three, and a graph that has lost its checkpoint starts again from round 0.

With `--retain` this once lost data: three neighbours had all copies of the checkpoint that stood in for trimmed input.
Such a checkpoint is on `n` − `k` + 1 disks, far apart ([racks](../racks.md)). `AnyThree` in `tests/sim/logs/racks_test.cpp` tests that.

**A wrong guess.** We had argued that no fix was possible, since a machine that has just joined has nothing. That holds only until status is clean.
A fourth copy of the checkpoint would not have done: the input just after it was on the same three machines.

**What no design gives.** If the old machines go before anything has been copied, or four go at once, the state may be on no machine that is up. To wait is then the only right answer.

**Cost.** Input that was logged on fewer than five machines takes four times its size, not three, once there are five. Runs that are stored already get that copy when they are next opened.

**Tests.** `tests/sim/logs/grown_cluster_test.cpp`, and `tests/system/failover/graph_goes_on_after_losing_three_checkpoint_holders.py`.

**Found by** the promise check (`depleted`, seed 31840).
