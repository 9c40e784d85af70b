# 1407: One short machine fails a run at its start

**Open.** One of three machines can start no process when a small graph is submitted. The run fails at once, though either other machine could run it. If the shortage begins a moment later, the node is moved, and the run goes on.

**Promise.** A short machine's nodes go to the others. A run fails for a shortage only if the graph cannot start at all.

**Cause.** `RunSteering::heed_reports` takes any one machine's shortage in the first generation for a graph that does not fit.

**Test.** `tests/system/failover/run_starts_beside_one_short_machine.py`.

**Found by** a tester of the core.
