# 2050: `recover` called an etcd current that had just been put back

**How it showed.** Half a second after etcd was restored from a snapshot, `recover` exited 0 with "etcd is current". An agent then noticed the old etcd, and the cluster stayed suspended for the rest of the night. It did not repeat in 65 tries.

**Cause.** The coordinator had yet to notice. Its check of the records found them sound, or took the older record of the cluster for a newer one.

**Fix.** The check ends by reading that record, and gives no verdict unless it follows from the coordinator's own.

**Cost.** One more read of etcd.

**Test.** `AnOlderEtcd.IsRecoveredThoughTheCoordinatorHasYetToNoticeIt` restores etcd as the request is sent, and failed without the fix.

**Found by** a tester of the promises, in the night `moody-host` 473610.
