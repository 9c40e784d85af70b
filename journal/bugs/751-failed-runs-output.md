# 751: Lost output of a failed run kept `read` and `export` failing

The same as [700](bug-700-failed-run-never-recomputes.md), found separately.

**Cause.** No failed run was ever replayed.

**Fix.** That of 700.

**Test.** `tests/bugs/751_*.py`.

**Found by** an independent tester.
