# 1906: Three machines that are short of memory fail a run, though others are idle

**Open.** A stage takes 3 GiB. Five of nine machines allow a process 2 GiB, and four are idle and sound. The run fails at its start.

**Promise.** A short machine's nodes go to the others. A run fails for a shortage only if the graph cannot start at all.

**Cause.** The fix of [1607](1607-three-short-machines-fail-a-run.md) lifts the bound of three placements in `Shortages::follow_start` only for a lack of processes. By the code, `lacked_on_` fails a run that is under way after three machines likewise.

**Test.** `tests/system/failover/run_starts_beside_three_small_machines.py`.

**Found by** a tester of the core.
