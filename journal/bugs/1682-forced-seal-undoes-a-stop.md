# 1682: A forced seal undoes a confirmed stop

**How it showed.** A run finishes, and its machines go off before etcd has their counts. `stop` exits 0, and the feed is sealed with `--accept-loss`. The run is then running again.

**Promise.** N13: a stop that was confirmed is never undone. It held before the fix of [1487](1487-done-run-lacks-output-after-a-forced-seal.md).

**Cause.** `is_no_longer_done` goes by the state `done`. A `stop` of a run that is done leaves that state as it is.

**Fix.** A plan notes the number of its last `stop`. A run that is no longer done is stopped if that order came after its last submission.
The same mistake was in `absorb_orders_of_fork`, which dropped a `stop` that a fork had been given when it was done, or had failed.

**Cost.** One more field in the plan. A `stop` that an earlier release gave to a run that was done is not known.

**Test.** `tests/system/recovery/forced_seal_undoes_no_stop.py`.

**Found by** a tester of the core's fixes.
