# 1906: Three machines that are short of memory fail a run, though others are idle

**How it showed.** A stage takes 3 GiB. Five of nine machines allow a process 2 GiB, and four are idle and sound. The run fails at its start.

**Promise.** A short machine's nodes go to the others. A run fails for a shortage only if the graph cannot start at all.

**Cause.** The fix of [1607](1607-three-short-machines-fail-a-run.md) lifts the bound of three placements in `Shortages::follow_start` only for a lack of processes. By the code, `lacked_on_` fails a run that is under way after three machines likewise.

**Fix.** What a node itself lacks at the start fails the run only once every machine has been short.
To drop the bound of three placements altogether was tried. Then a graph whose links fit nowhere toured a large cluster before it was refused, so the bound stays for memory that an agent lacks for the links. A node that lacks memory in the same later round on three machines is still taken for a faulty stage.

**Cost.** A graph that fits nowhere is refused later: each placement takes about a second.

**Test.** `tests/system/failover/run_starts_beside_three_small_machines.py`.

**Found by** a tester of the core.
