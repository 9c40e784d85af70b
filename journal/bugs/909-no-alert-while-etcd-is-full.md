# 909: No alert held while etcd was full

It answered reads and refused every write, so no failure could be mended.

**Cause.** The metric of [788](788-no-alert-while-etcd-is-down.md) went only by reads.

**Fix.** On the coordinator's machine it also holds while the last pulse could not be written. Status still says nothing of etcd.

**Test.** `tests/system/status/alert_fires_while_etcd_is_full.py`, which a tester saw fail before.

**Found by** an independent tester, attacking the fix of 788.
