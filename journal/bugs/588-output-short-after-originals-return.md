# 588: A fed run's output stayed short when the original disks returned one by one

The feed regained its rounds with the first of them, and the output was then sealed again on the backup's disks.

**Cause** and **fix** are those of [583](583-originals-output-ignored.md).

**Test.** `tests/system/recovery/original_disks_one_by_one_keep_the_output.py`.

**Found by** an independent tester of the log, who attacked the fix of 121.
