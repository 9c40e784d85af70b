# 1406: An agent that cannot start a thread aborts

An agent has a node with 8 MiB of state or more, and its user has no process left under `ulimit -u`. At the next checkpoint it aborts with `std::system_error`. With a smaller state it goes on.

**Promise.** A machine that runs short of processes is waited for, and no agent dies by itself.

**Cause.** `release_aside` starts a thread for each large snapshot that it frees, inside a deleter. By the code, the thread for huge pages in `LinuxHost::make_region` is unguarded too, since its caller catches only `Failure`.

**Fix.** `start_detached` says whether there was a thread to be had. Without one, a snapshot or a region is freed in place, and a region keeps its small pages. The destructor of `EtcdGateway` had the same mistake.

**Cost.** While there are no threads, the loop spends tens of milliseconds on freeing a large snapshot.

**Test.** `tests/system/failover/agent_survives_a_lack_of_threads.py`.

**Found by** a tester of the core.
