# 810: A failed run's lost output was not computed again if it lay beyond the round of the crash

Another part of the graph had got further.

**Cause.** The replay of [700](700-failed-run-never-recomputes.md) took every node as far, so the faulty one crashed again first.

**Fix.** That node stops short of the round in which it crashed.

**Test.** `tests/system/logs/failed_runs_recomputation_stops_before_the_crash.py`.

**Found by** an independent tester, who attacked the fix of 700.
