# 1607: Three short machines fail a run at its start, though others are idle

**How it showed.** Five of nine machines can start no process when a graph of one node is submitted. It fails, though four are idle and sound. So did one of two nodes, with three short of seven.

**Promise.** A short machine's nodes go to the others. A run fails for a shortage only if the graph cannot start at all.

**Cause.** `Shortages::follow_start` gives up after three placements, also if no process could even be started, which says nothing about the graph.

**Fix.** A placement counts towards the three only if it lacked more than a process. The run still fails once every machine has been short.

**Cost.** A graph with more nodes than any machine may start is tried on all of them first.

**Test.** `tests/system/failover/run_starts_beside_three_short_machines.py`.

**Found by** a tester of the core.
