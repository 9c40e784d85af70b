# 192: two slow rounds in a row rewound for ever

**How it showed.** A stage that took 8 s in each of two rounds was killed in one and then the other, without end.

**Cause.** Only the last hang was remembered, so each wiped out the longer patience that the other had earned.

**Fix.** Every hang since the checkpoint is remembered, and its patience holds for all rounds up to its own (`agent/cell/supervisor`). The plan carries them too, since the node may be moved or its agent restarted (`cluster/hangs.hpp`).
So patience never shrinks while the run is stuck.

**Test.** `tests/system/failover/run_gets_past_two_slow_rounds.py`, with its case `moved`.

**Cost.** A field more in the plan and in a node's report.

**Found by** the review that listed the known bugs at c29404f.
