# 700: A run that had failed never computed lost output again

Its input was there, and its stage had crashed only in a much later round.

**Cause.** No failed run was ever replayed.

**Fix.** One that failed for a crash, a hang or a shortage is. An agent forgets a failure once the plan has it. If the replay fails too, it is given up until the run is next opened.
A run that is not deterministic is never replayed, since that could give other bytes.

**Test.** `tests/system/logs/failed_run_recomputes.py`.

**Found by** an independent tester of the log.
