# 813: A stage that lacked memory on every machine was tried for ever

`run` never ended, and status blamed sound machines in turn.

**Cause.** Since [703](703-short-machine-fails-the-run.md) that is a machine's shortage, and nothing counted the machines.

**Fix.** The run fails once a node has lacked the same in the same round on three machines, or on all.

**Test.** `tests/system/failover/stage_that_asks_for_absurd_memory_fails_the_run.py`.

**Found by** an independent tester, who attacked the fix of 703.
