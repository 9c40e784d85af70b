# 812: A disk that was left out for a while can bring back input that was never acknowledged

**Open.** After a power cut a machine starts with an empty folder, and later with its own disk, which alone has the last batch: the run forks, or is back if it was deleted. Mount the disk before the agent starts, or delete what comes back.

Nothing is lost. It is the cost of the fix of [748](748-surviving-disk-after-a-partial-backup.md), which was the worse bug.

**Why no fix is possible.** The disks are the same, bit for bit, if that batch was acknowledged on this disk and on another that has since come back from a backup. It is then the only copy, and must be kept.

**Test.** `tests/system/recovery/remounted_disk_neither_forks_nor_undeletes_a_run.py`, which is expected to fail.

**Found by** an independent tester, who attacked the fix of 748.
