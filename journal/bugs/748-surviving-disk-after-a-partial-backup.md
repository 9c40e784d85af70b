# 748: The one original disk was ignored after a backup of the others had been run

Its machine had started with an empty disk meanwhile. `read` exited 0 with half, and other bytes were acknowledged.

**Cause.** [121](121-original-disks-after-a-backup.md) listened only to disks that had themselves been heard at the seal.

**Fix.** It listens as well to one whose machine answered with another disk.

**Test.** `tests/system/recovery/surviving_disk_counts_after_a_partial_backup.py`.

**Cost.** Such a disk may bring back rounds that were never acknowledged, at worst as a fork.

**Found by** an independent tester, who attacked the fix of 121.
