# 1267: Python could not read a guest from its start, nor `read` a late replay

Both failed, and blamed a trim that had not happened.

**Cause.** Python's `read` and `follow` asked for round 0 by default. The command asked for the run's start, but only a guest was known to have a later one.

**Fix.** Both ask for the run's start, which for a replay or an import is the first round of its log.

**Cost.** None.

**Test.** `tests/system/cli/late_runs_are_read_from_their_start.py`.

**Found by** a tester of the clients.
