# 1609: An agent that is refused memory ends

**Open.** A node has 64 MiB of state, and its machine is lost while the others get no more address space, as under `ulimit -v` or where the kernel does not overcommit. One or two of their agents end with `std::bad_alloc`, some by an abort.

**Promise.** A machine that runs short of memory is named and waited for, and no agent dies by itself.

**Cause.** Only a node takes `std::bad_alloc` for a shortage. An agent catches the `Failure` of a mapping, but no failed allocation, on its loop or on its other threads.

**Test.** `tests/system/failover/agent_survives_a_lack_of_memory.py`.

**Found by** a tester of the core.
