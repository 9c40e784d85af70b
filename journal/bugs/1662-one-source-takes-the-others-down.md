# 1662: One source that cannot be started has sound ones killed

**How it showed.** Four feeds have a source each. No agent can start another process, as under one `ulimit -u`, and one source ends. Within a minute another feed's source is killed, and that feed stands too, for as long as the shortage lasts. A receiver's samples would be lost. Nodes of parts that have no feed are killed likewise.

**Promise.** A failure stays where it struck. Input is acknowledged while the graph is stalled.

**Cause.** Since the fix of [1608](1608-source-stays-on-a-short-machine.md), the head's machine is shunned, and its cells are ended, though no other machine can start them. Each machine that is given a node is then shunned in turn, and its own nodes, heads and sources leave it.

**Fix.** Each agent says whether it can start a process, and a source is moved only while at least half of the working machines can.

**Cost.** An agent with an open run starts an empty thread every 3 s.

**Test.** `tests/system/failover/one_source_that_cannot_start_spares_the_others.py`.

**Found by** a tester of the fixes.
