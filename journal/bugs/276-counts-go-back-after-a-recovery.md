# 276: `peak` and `saved` went back after `recover`

**How it showed.** etcd and a machine's disk were lost together, and `status` then had lower peaks for that machine's links. After any loss of etcd it could show a lower `saved`, until the output was sealed or computed again.

**Cause.** While a run was live, a link's peak was only in etcd and on its writer's disk. How far a log had got was only in etcd and in the log itself.

**Fix.** Three machines keep on their disks what status has shown: peaks, restarts, and each log's end and flagged rounds (`coordinator/facts/count_keepers`, `agent/folder/counter_file`).
A status goes out once two of them have its counts. The plan does not change for this, and peaks are sent only when one has risen.
A kept end is only ever shown, and only while the end of its own epoch is in doubt, so it decides nothing, and another history's is ignored.

**Tests.** `tests/system/status/peak_outlasts_a_recovery.py`, which was seen to fail before, and `CountsThatWereShown` in `tests/sim/recovery/after_etcd_is_lost_test.cpp`.

**Cost.** Reports and directives have new fields, so the wire version is 9. A run's folder may have one more small file, `shown`, which earlier programs ignore.
A status of a run that is moving costs a sync on three machines, and waits for two of them: for at most a second, and not for a disk that is full or hung.

**Found by** the promise check, and the checker's `old_etcd`.
