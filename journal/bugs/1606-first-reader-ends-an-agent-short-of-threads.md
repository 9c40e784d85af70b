# 1606: The first reader ends every agent that cannot start a thread

**How it showed.** The agents of a healthy run have no process left under `ulimit -u`. One `read` then ends all three that hold the output, each with "Resource temporarily unavailable". A lack of address space does the same.

**Promise.** A machine that runs short of processes is waited for, and no agent dies by itself.

**Cause.** `TcpNetwork::adopt` starts the thread for readers when the first comes, and nothing catches its `std::system_error`. By the code, the thread for a rush of dials is unguarded too. The fix of [1406](1406-agent-aborts-without-a-thread.md) missed both.

**Fix.** Without a thread, or the descriptors for its loop, readers and dials are served on the agent's own loop. Every other thread of an agent is started with it, or was guarded already.

**Cost.** Meanwhile a reader can delay that agent's writes.

**Test.** `tests/system/failover/agent_short_of_threads_survives_a_reader.py`.

**Found by** a tester of the core.
