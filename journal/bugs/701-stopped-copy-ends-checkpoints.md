# 701: A stopped copy of a node ended all checkpoints

The process that saves a large state was sent SIGSTOP. No checkpoint was ever completed again, and `--retain` trimmed nothing.

**Cause.** Its time limit was an alarm, which waits while a process is stopped.

**Fix.** The node is told when its copy stops, and wakes it.

**Test.** `tests/bugs/701_*.py`.

**Found by** an independent tester of the log.
