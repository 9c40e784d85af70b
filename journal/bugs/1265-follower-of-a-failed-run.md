# 1265: The follower of a failed graph exited 0, short

**How it showed.** `read --follow --to 12000` ended at round 3,500 without a word. The run was resumed, and saved all 12,000.

**Cause.** A failed graph's outputs were taken for ended ones, like a stopped run's.

**Fix.** The follower prints all that was saved, and then exits 1 with the failure. To wait instead would hang a script for good, since only an operator can resume the run.

**Cost.** A script that follows a graph which fails now sees exit code 1, and Python an exception.

**Test.** `tests/system/sources/failed_run_test.py`.

**Found by** the review that listed the known bugs at 5a247431.
