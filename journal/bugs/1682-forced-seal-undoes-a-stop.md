# 1682: A forced seal undoes a confirmed stop

**Open.** A run finishes, and its machines go off before etcd has their counts. `stop` exits 0, and the feed is sealed with `--accept-loss`. The run is then running again.

**Promise.** N13: a stop that was confirmed is never undone. It held before the fix of [1487](1487-done-run-lacks-output-after-a-forced-seal.md).

**Cause.** `is_no_longer_done` goes by the state `done`. It seems that a `stop` of a run that is done leaves that state as it is.

**Test.** `tests/system/recovery/forced_seal_undoes_no_stop.py`.

**Found by** a tester of the core's fixes.
