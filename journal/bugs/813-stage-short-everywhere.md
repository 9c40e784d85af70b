# 813: A stage that lacked memory on every machine was tried for ever

`run` never ended, and status blamed sound machines in turn.

**Cause.** Since [703](bug-703-short-machine-fails-the-run.md) that is a machine's shortage, and nothing counted the machines.

**Fix.** The run fails once a node has lacked the same in the same round on three machines, or on all.

**Test.** `tests/bugs/813_*.py`.

**Found by** an independent tester, who attacked the fix of 703.
