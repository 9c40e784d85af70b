# 751: Lost output of a failed run kept `read` and `export` failing

The same as [700](700-failed-run-never-recomputes.md), found separately.

**Cause.** No failed run was ever replayed.

**Fix.** That of 700.

**Test.** `tests/system/logs/failed_runs_erased_output_is_made_again.py`.

**Found by** an independent tester.
