# 2305: Status and orders wait for an epoch that never comes

**How it showed.** `tidelock_sim --operators --seed 441` at a5b04e0d. A `stop` of a run that had ended was taken again every 3 s, and never answered. Nor would any status of that run have been.

**Cause.** A status goes out only once its counts are in etcd. If the counts there named a later epoch than the plan's, the coordinator took itself for deposed, and made the status afresh.
In that seed etcd was restored, and its counts came to have epoch `4002` of the history that it had lost. The recovery gave the idle tail `4001`. An exception for recovered tails ended with their seal, and a run that has ended opens no other epoch.
A proposal that is never written can leave the same, since the counts follow the proposal.

**Fix.** A later epoch shows only that the coordinator may have been deposed. Once a read of the map that began after it was seen still names this coordinator, it was not. The exception for recoveries is gone.

**Wrong guesses.** That a disk never saved the plan, and that the new coordinator lacked the graph. The order was done at once; only its answer went round.

**Test.** `tests/sim/runs/unwritten_epoch_test.cpp` puts such counts in etcd.

**Found by** the simulator.
