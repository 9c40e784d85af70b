# 745: a drain counted an agent that only coordinates

**How it showed.** With two machines and one `--coordinate-only` agent, `drain` was accepted and never ended.

**Cause.** It counted the other agents, whether or not they save anything.

**Fix.** It counts those that have cores.

**Test.** `tests/system/failover/drain_does_not_count_an_agent_that_only_coordinates.py`, which was seen to fail without the fix.

**Found by** an independent tester of the operator's tools.
