# 105: before `recover`, `unpin` denied that a pin exists

**Showed.** With etcd lost, `unpin` said that the run had no such pin, and exited 2. After `recover` the pin was there.

**Cause.** It looked in the blank status of a suspended cluster. So did `submit --like`, `rebalance --run`, `trace` and `export`.

**Fix.** They use `ClientSession::run_status`, which says that etcd is lost, and waits for a recovery that is under way.

**Test.** tests/system/recovery/unpin_says_that_etcd_is_empty.py.

**Found by** the review that listed the known bugs at c29404f.
