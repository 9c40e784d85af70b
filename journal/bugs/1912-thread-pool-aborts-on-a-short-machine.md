# 1912: A pool of threads that aborts on one short machine still fails the run

**How it showed.** As 1900, but the stage keeps its threads in a `std::vector`, as most pools do. When one cannot start, those that have are destroyed unjoined, which aborts. The run fails, beside three sound machines.

**Promise.** The nodes of a machine that runs short of processes go to the others, and the run does not fail.

**Cause.** The fix of 1900 needs the exception to reach `node_main`. `Supervisor::bury` still makes all three tries on one machine.

**Fix.** When a node aborts or exits, it still has its threads, and tries to start a process. If the limit forbids that, its death counts as a shortage.

**Cost.** A stage that is at fault, and aborts on a machine with no process left, fails the run only after it has been moved.

**Test.** `tests/system/failover/thread_pool_that_aborts_leaves_a_short_machine.py`.

**Found by** a tester of the core.
