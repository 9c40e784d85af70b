# 701: A stopped copy of a node ended all checkpoints

The process that saves a large state was sent SIGSTOP. No checkpoint was ever completed again, and `--retain` trimmed nothing.

**Cause.** Its time limit was an alarm, which waits while a process is stopped.

**Fix.** The node is told when its copy stops, and wakes it.

**Test.** `tests/system/failover/checkpoints_go_on_after_a_stopped_copy.py`.

**Found by** an independent tester of the log.
