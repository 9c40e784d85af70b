# 305: One old disk and one absent one hid a whole epoch from `recover`

Of three machines one was down while a stopped run was resumed and fed. Then one stayed off, and one came back from a snapshot. `recover` called the end proven, and `read` exited 0 with half.

**Cause.** It takes two disks to hide an epoch, and only absent ones were counted. An idle tail needs no seal, so nothing allowed for an old one.

**Fix.** On fewer than five machines one absent disk is waited for too, if any other machine has restarted (`ClusterRecord::awaits_lone_disk`). Since [581](581-old-disks-hide-an-epoch-among-five.md) that holds among five or more too.
A disk that has been replaced or forgotten is the one loss that so small a cluster survives, and is not waited for.

**Tests.** `tests/system/recovery/old_disk_hides_no_epoch_from_recover.py`, and `OneAbsentAndOneOld` in tests/sim/recovery/proof_test.cpp.

**Cost.** Availability. If three or four machines lose their power and etcd, and one stays off, no run takes input and a plain `read` exits 1 until it is started or forgotten. The cluster's record and the reports have a field more.

**Found by** an independent tester of the log, who attacked the fix of 123.
