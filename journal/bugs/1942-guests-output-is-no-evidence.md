# 1942: A recording reopens short beside a guest that has used later rounds

**How it showed.** All of a recording's machines come back from snapshots, and etcd's note is behind. Another machine has a guest's output of later rounds. The feed reopens short under a clean status, and other bytes are acknowledged for rounds that had been. The guest then fails as not deterministic.

**Promise.** docs/limits.md: such a feed stays closed if a node, checkpoint or output that used a later round is on any machine that is up. Input is written once.

**Cause.** `rounds_seen` looks only at the run's own nodes, checkpoints and outputs, and a recording has no output. Its guests' are not weighed.

**Fix.** What a run's open guests have read counts as evidence of its feeds' ends. It does not if the run has forked or been sealed by force, since a guest may then have read other input.

**Cost.** After a restart of a feed's machines, its seal waits up to 2 s longer for the guests' reports. A report that comes later than that is not weighed.

**Test.** `tests/system/recovery/guests_output_shows_that_a_feeds_disks_are_old.py`.

**Found by** a tester of the operator's tools.
