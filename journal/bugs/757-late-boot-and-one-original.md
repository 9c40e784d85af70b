# 757: After a backup's late boot, the originals' output was ignored if they came back one by one

Or if only one did, or if etcd had been recovered. `read` exited 0 with a quarter of what had been saved.

**Cause.** The first fix of [741](741-late-boot-of-a-backup.md) wanted two disks with more at once, kept the note of the first two members only, and made none after a recovery.

**Fix.** One disk is enough, a late member adds to the note, and a recovered tail has one too.

**Test.** `tests/system/recovery/one_originals_output_outlasts_a_backups_late_boot.py`.

**Found by** an independent tester, who attacked the fix of 741.
