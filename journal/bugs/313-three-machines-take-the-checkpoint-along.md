# 313: the graph stands still if three machines take every copy of its checkpoint along

**Open.** If three machines are off at once, and have all copies of a checkpoint and of input from when the cluster had no others, the graph waits for one of them; the feeds go on, and nothing is lost. Bring one back.

**Cause.** [The promise](../../docs/promises.md#when-it-makes-progress) asks only for the input since the last checkpoint. But a checkpoint is on a few machines, and input from a time when
the cluster was small is on as few.

**The part that lost data is fixed.** With `--retain`, three neighbours had all copies of the checkpoint that stood in for trimmed input, which would itself have survived them.
Such a checkpoint is now on `n` − `k` + 1 disks, far apart ([racks](../racks.md)). `AnyThree` in `tests/sim/logs/racks_test.cpp` tests that.

**Why no fix is possible.** A node's state at round `r` depends on all of its input before `r`. So the machines that are up must have either a checkpoint and the input since, or all the input.
The promise lets any two machines be the ones that are left, so all but one would need one of those, at every moment. A machine that has just joined has neither, and cannot have until something has been
copied to it: if the old machines go off in that moment, the state is on no machine that is up. No design computes it then, and to wait is the only right answer.

More copies would narrow that window, but not close it, and on 600 machines would mean 599 copies of every checkpoint. The test's own case, three machines lost together, is beyond the two that promise 5 allows for.

**Test.** `tests/system/failover/graph_goes_on_after_losing_three_checkpoint_holders.py`, which is expected to fail.

**Found by** the promise check (`depleted`, seed 31840).
