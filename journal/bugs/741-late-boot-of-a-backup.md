# 741: If a backup's machines booted one by one, the originals' later output was ignored

With the original disks back, status was clean, and `read` exited 0 with a quarter of what had been saved.

**Cause.** [583](583-originals-output-ignored.md) noted an output's end only if the seal heard every member. A tail that was abandoned for a late one left no note.

**Fix.** It is noted for an abandoned tail too, as each restarted member is heard.

**Test.** `tests/system/recovery/originals_output_outlasts_a_backups_late_boot.py`.

**Cost.** None beyond 583's.

**Found by** an independent tester, who attacked the fix of 583.
