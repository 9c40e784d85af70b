# 1488: A delayed, interrupted submission becomes the latest run, and gets the next one's frames

`submit --name dusk` is held up in the network, and interrupted. `submit --name dawn` exits 0. Then the first arrives. A `feed` with no `--run` is acknowledged for dusk, and dawn gets nothing.

**Promise.** Without `--run` a command means the run that was last submitted, and a late order undoes no later one.

**Cause.** The fix of [1201](1201-interrupted-order.md) compares only orders for one name (`OrderBook::Entry::undoes`). But a submission also sets the cluster's latest run.

**Fix.** A submission leaves the latest run alone if that has been submitted with a later ticket. It is still carried out, since two runs may well be submitted side by side.

**Cost.** None.

**Test.** `tests/system/failover/late_submission_does_not_become_the_latest_run.py`.

**Found by** a tester of the core's fixes.
