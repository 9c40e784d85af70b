# 1905: A source stays on a machine that can start only its keeper

**How it showed.** The machine of a feed's head has room for one more process when the source ends. The keeper starts, and exits 1 with "cannot start /bin/sh". The run stands for as long as that lasts, beside three sound machines. With no process to spare, it goes on.

**Promise.** A machine that is short of processes loses its work after ten seconds.

**Cause.** The fix of 1608, `Shortages::follow_sources`, goes by the words "could not be started", which only the agent's own failure to start the keeper gives.

**Fix.** The machine's probe decides, and not the failure's words: see [1911](1911-source-short-of-descriptors-has-others-killed.md). A source that has failed in any way for ten seconds leaves a machine that cannot start eight processes.

**Cost.** A command that fails for reasons of its own is moved off such a machine too. One that needs far more than eight, and finds those, is not moved.

**Test.** `tests/system/failover/source_leaves_a_machine_with_one_process_to_spare.py`.

**Found by** a tester of the core.
