# 1231: A large state in shared memory was saved torn

**How it showed.** A stage kept 4 MiB of sums in a shared mapping. After one kill the run saved a wrong sum, under a clean status.

**Cause.** A large state is saved by a fork while the node goes on, and a fork does not freeze shared pages. The same held for state behind a descriptor, and for pages that a fork wipes or leaves out.

**Fix.** A node forks only if the stage has nothing but private memory: no thread, no descriptor, and no mapping that a fork would not copy (`linux/host/frozen_copy`). Any other is saved between two rounds. The node also reaps only its own copies. It had taken the exit codes of a stage's children.

**Not taken.** To look only at the addresses that `state()` lists misses a stage that first copies a ring into a buffer. To sum the state before the fork costs nearly as much as to copy it.

**Cost.** Such a stage pauses while its state is copied. Every other with a large state lists its descriptors and mappings at each cut.

**Test.** `tests/system/failover/state_anywhere_test.py`.

**Found by** the review that listed the known bugs at 5a247431.
