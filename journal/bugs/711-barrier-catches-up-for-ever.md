# 711: Under barrier pacing an output caught up until more input came

All saved rounds were back, but status was not clean, and `read` exited 1.

**Cause.** Its ceiling was where the links would bring the graph to rest, which a barrier never lets it reach.

**Fix.** If the tail was written only under the barrier, the ceiling is one round beyond the slowest feed. After a recovery that is not known, and the wait is as it was.

**Test.** `tests/system/logs/barrier_output_catches_up.py`.

**Found by** an independent tester of the log.
