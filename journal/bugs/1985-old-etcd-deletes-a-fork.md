# 1985: An etcd from before a fork brings its run back empty, and the fork is deleted

**How it showed.** At 5a247431, `--operators --shifts` seed 3105000813 called five rounds of an output lost. That was the mild form, since a power cut had undone most of the removals.
The full form is a loss. A run is deleted in a backup. The original disks return, and their rounds are kept as a fork. Then etcd is put back to a snapshot of the original.
After `recover` the run has lost every round, and the fork is gone. If the run had not been deleted, a third version appeared, with lost rounds.

**Cause.** In the snapshot, the fork's history still has the run's id. That plan had rounds which the deletion had not known of, so it overruled the tombstone.
But the disks had moved its files to the fork, and freed the run's folder. The fork and the restored run then had the same epochs, so the fork was deleted as a copy, on the word of the plans alone.

**Fix.** Two rules, of which either keeps the rounds.

- A plan gives way to a version that knows it to have become a fork (`has_forked_off`). Runs already listed their forks, for their guests' sake; tombstones now do too.
  The plan is dropped, as if etcd had been emptied, and any disk that still follows it offers it again.
- A fork is deleted as a copy only once the run's holders have reported every round of it (`can_give_rounds_of`).

**A fork that differs only in its trims** was at first not listed, since guests need not mind it. We took the worst case for a run that is back with lost rounds, beside a sound fork.
A test showed worse: with no deletion at all, neither version could give its pinned rounds. Now every fork is listed, and such a one as a twin, which guests pass over (`cluster/twins`).
Only a tombstone of 5a247431 lists no forks. There the second rule keeps the fork, and the run that is back can be deleted again.

**Rejected.** Hearing the forks first: a report names only eight files, so among many runs a fork's may come late. Adding the fork's versions to what the tombstone has erased: a late disk would then delete its rounds whenever the fork's plan is unheard.

**Wrong guess.** The first tests passed, since they cut the power before restoring etcd, and the simulated drives then brought the removed files back.

**Cost.** A fork that is a mere copy stays while the run's own holders are away. No format changes.

**Tests.** `tests/system/recovery/fork_outlasts_an_etcd_from_before_it.py`, and `EtcdFromBeforeTheFork` in `tests/sim/recovery/forks_test.cpp`, and `AForkOfTrims` in `tests/sim/recovery/what_versions_keep_test.cpp`.

**Found by** the simulator.
