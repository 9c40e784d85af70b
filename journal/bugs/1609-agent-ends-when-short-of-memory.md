# 1609: An agent that is refused memory ends

**How it showed.** A node has 64 MiB of state, and its machine is lost while the others get no more address space, as under `ulimit -v` or where the kernel does not overcommit. One or two of their agents end with `std::bad_alloc`, some by an abort.

**Promise.** A machine that runs short of memory is named and waited for, and no agent dies by itself.

**Cause.** Only a node takes `std::bad_alloc` for a shortage. An agent catches the `Failure` of a mapping, but no failed allocation, on its loop or on its other threads.

**Fix.** An agent holds 64 MiB of address space that it never touches, and a `new` that fails gives up a part of that (`linux/os/memory_reserve`). Large mappings and snapshots fail as before, and are named.
Once the reserve is spent, the thread waits for memory, which to the cluster is a pause. After 30 s, or on SIGTERM, the agent exits 1 and says why, since what it lacks may be what it holds itself.

**Not chosen.** To catch the exception in each loop. It leaves whatever was half done, in code that was not written for that.

**Cost.** The address space, which counts where the kernel does not overcommit. Libraries that call `malloc` themselves do not draw on it.

**Test.** `tests/system/failover/agent_survives_a_lack_of_memory.py`.

**Found by** a tester of the core.
