# 788: No alert held while etcd was down and the last coordinator lived

No failure could be mended, and the first sign of that was that the next one stalled the run.

**Cause.** That coordinator goes on answering for status, and no metric said that it lacks etcd.

**Fix.** `tidelock_coordinator_lacks_etcd` does, and the rule `TidelockNoEtcd` fires on it.

**Test.** `tests/system/status/alert_fires_while_etcd_is_down.py`, which was seen to fail without the fix.

**Found by** an independent tester of the clients.
