# 276: `peak` and `saved` can go back after `recover`

**Open.** If etcd and a machine's disk are lost together during a run, `status` may show lower peaks for that machine's links, and after any loss of etcd a lower `saved` until the output is sealed. No round is affected: go by what `read` gives, and stop a run before taking its peaks.

**Cause.** While a run is live, a link's peak is only in etcd and on its writer's disk. How far an output had got is only in etcd and in the log itself.

**Done so far.** Peaks go into the plan, which is on every disk, when a writer moves and when the run ends. Status waits up to a few seconds for a recovery's seals.
Nodes' rounds ([101](bug-101-finished-run-at-round-0.md)) and flagged counts ([162](bug-162-flagged-rounds-forgotten.md)) are in the plan too.

**Not yet tried.** To show only peaks that a second disk has, and to hold back the status of an output that has not been recounted. The first needs a way to copy
half a million peaks that does not change the plan each time.

**Test.** `tests/bugs/276_peak_goes_back_after_a_recovery.py`, which is expected to fail.

**Found by** the promise check, and the checker's `old_etcd`.
