# 1905: A source stays on a machine that can start only its keeper

**Open.** The machine of a feed's head has room for one more process when the source ends. The keeper starts, and exits 1 with "cannot start /bin/sh". The run stands for as long as that lasts, beside three sound machines. With no process to spare, it goes on.

**Promise.** A machine that is short of processes loses its work after ten seconds.

**Cause.** The fix of 1608, `Shortages::follow_sources`, goes by the words "could not be started", which only the agent's own failure to start the keeper gives.

**Test.** `tests/system/failover/source_leaves_a_machine_with_one_process_to_spare.py`.

**Found by** a tester of the core.
