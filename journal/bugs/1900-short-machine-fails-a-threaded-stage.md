# 1900: One machine that is short of processes fails a run whose stage has threads

**How it showed.** A sound stage has threads. Its machine, one of four, has room under `ulimit -u` for the node's process but not for those. When the node is restarted the run fails at once: "crashed 3 times: Resource temporarily unavailable". With room for no process at all, the node moves and the run goes on.

**Promise.** The nodes of a machine that runs short of processes go to the others, and the run does not fail.

**Cause.** `is_shortage` in `node_main.cpp` knows only `std::bad_alloc` and the runtime's own `Failure`. The `std::system_error` of a thread that cannot start counts as a crash, and all three tries are on the same machine. By the code, so does a plugin that `dlopen` lacks the memory for.

**Fix.** A thread that cannot be started counts as a shortage, so the node is tried on other machines. A plugin that cannot be loaded for lack of memory was not tried.

**Cost.** None.

**Test.** `tests/system/failover/threaded_stage_leaves_a_short_machine.py`.

**Found by** a tester of the core.
