# 102: `status --json` had no `redone`

The interface gives each node a `redone`, the rounds that it has run more than once. The field had never been written.

The coordinator now counts it from the reports (`Progress::count_redone`): the rounds from a generation's cut up to where the node had been before, each once.
It is a lower bound, since a machine that dies takes its last 25 ms with it, and a power cut of all of them what etcd had not been told. It is kept in etcd with the other progress, so it outlives a coordinator, but not etcd.

Tests: `tests/system/status/status_counts_redone_rounds.py`, and `Counts.OfRoundsRedoneAreNoneUntilARewindAndOutliveTheCoordinator`.
Cost: status and the stored progress have another field.

**Found by** the review that listed the known bugs at c29404f.
