# 1407: One short machine fails a run at its start

One of three machines can start no process when a small graph is submitted. The run fails at once, though either other machine could run it. If the shortage begins a moment later, the node is moved, and the run goes on.

**Promise.** A short machine's nodes go to the others. A run fails for a shortage only if the graph cannot start at all.

**Cause.** `RunSteering::heed_reports` takes any one machine's shortage in the first generation for a graph that does not fit.

**Fix.** `Shortages::follow_start` decides instead. Machines that are short when a run starts are left after one try. The run fails only when every working machine has been short, or three placements in a row have. The bound keeps a node that fits nowhere from touring a large cluster.

**Cost.** A graph that does not fit is refused up to two seconds later.

`AGraphThatCannotStartForWantOfMemoryFails` asserted this very bug, with one short machine of three. Now all three are short.

**Test.** `Failover.AGraphStartsOnTheOneMachineThatIsNotShortOfMemory`, and `tests/system/failover/run_starts_beside_one_short_machine.py`.

**Found by** a tester of the core.
