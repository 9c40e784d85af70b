# 761: If two agents that only coordinate were lost with etcd, no run took input again

After `recover` the runs could be read, but took no more input, even after `forget`, though every worker had kept its disk.

**Cause.** Two disks that are missing may hide acknowledged rounds, and theirs counted like any. They had to, since such an agent can be restarted as a worker at any time.

**Fix.** A run's [pledge](../recovery/pledges.md) lists those agents, and none of them gets a feed until another machine's disk knows that it may. If only their disks are missing, they hide no input.
If a worker has restarted it may have forgotten that, so they are then waited for until `forget`.

**What failed.** The first fix believed the records that were left, with no pledge, and gave a wrong answer ([802](802-former-coordinator-is-given-up.md)).

**What stays.** One such agent and one worker still count as two missing disks. The disks that are left are then those of 802, in which that pair had acknowledged rounds.

**Tests.** `tests/system/recovery/absent_coordinators_bar_no_run.py`, and `Pledged.TwoAgentsThatOnlyCoordinatedAreNotWaitedForUnlessAWorkerMayBeOld`.

**Cost.** Former coordinators cannot take an old run's input by themselves while no other machine is up. Status says so.

**Found by** an independent tester of recoveries.
