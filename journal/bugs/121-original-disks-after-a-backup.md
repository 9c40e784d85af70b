# 121: the original disks were ignored after a backup had been run

etcd and every disk were restored from a backup and started. When the original disks were put back, their later rounds could not be read, and were called lost.

**Cause.** The backup's machines had sealed the feed where their disks ended. Outside a recovery such an end was final, since a disk often has some records
beyond it that were never acknowledged.

**Fix.** A seal that rests on the word of restarted machines notes whose disks it heard, and how far their files went (`EpochEnd::heard`). If one of those disks ever has more,
it was a copy that answered. Its plan is then offered like a late disk's: the feed is sealed again, or, if it has been fed other rounds since, forked.

**Test.** `ABackup` in tests/sim/recovery/what_versions_keep_test.cpp, mirrored and coded, and tests/system/recovery/original_disks_count_after_a_backup.py.

**Cost.** The encodings of plans, reports and offers have changed.

**Found by** the review that listed the known bugs at c29404f.
