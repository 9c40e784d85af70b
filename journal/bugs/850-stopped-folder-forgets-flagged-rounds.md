# 850: the status of a stopped folder had too few flagged rounds

**How it showed.** `run` was killed within 2 s of a status with 408 flagged rounds. `status --dir` then said 201.

**Cause.** It took the count from the plan, and did not read the files in which the fix of [276](276-counts-go-back-after-a-recovery.md) keeps it.

**Fix.** It reads them (`linux/cluster/last_status`).

**Test.** `tests/system/status/stopped_folder_keeps_flagged_count.py`, which was seen to fail before.

**Found by** an independent tester of that fix.
