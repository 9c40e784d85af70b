# 2201: A stage that throws when a thread cannot start still fails the run

**How it showed.** As 1900, but the stage calls `pthread_create`, and throws `std::runtime_error` if that fails. One machine of four is short of processes, and the run fails at once. If the stage aborts instead, its node moves and the run goes on.

**Promise.** The nodes of a machine that runs short of processes go to the others, and the run does not fail.

**Cause.** The fix of 1900 knows only the exact type `std::system_error`. That of 1912 probes the limit at an abort or an exit, but not where `node_main` catches an exception.

**Fix.** Whatever a stage throws, its node asks whether a process could be started, as it does at an abort or an exit.

**Cost.** A stage's own error, thrown on a machine that is out of processes, moves the node before it fails the run. A stage that ends its threads while the exception unwinds is still blamed itself.

**Test.** `tests/system/failover/stage_that_reports_a_failed_thread_leaves_a_short_machine.py`.

**Found by** a tester of the core.
