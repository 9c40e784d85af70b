# 2240: Among other runs, an etcd from before a fork still brings its run back empty

**How it showed.** As in [1985](1985-old-etcd-deletes-a-fork.md), a run is deleted in a backup, the original disks bring it back, and then the original etcd is restored.
If the cluster has other runs, the name then goes to a version that has lost every round. The one with the rounds is renamed, and status says to delete all but one.

**Promise.** E2: `recover` rebuilds every run with all that was acknowledged or saved.

**Cause.** A tombstone lists its forks, but the index does not. The first recovery closes the tombstone while it takes in the other runs. `WorkingSet` opens it again from the index, so the disks get it without that list.

**Fix.** The index's entry of a deleted run has that list.

**Cost.** A field at the end of the entry.

**Test.** `tests/system/recovery/fork_among_other_runs_outlasts_an_etcd_from_before_it.py`.

**Found by** a tester of the operators' tools.
