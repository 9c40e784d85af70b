# 1608: A source stays on a machine that cannot start it

**How it showed.** The machine of a feed's head can start no more processes, and the feed's source ends once. It is tried there for as long as that lasts, and the run stands, beside three sound machines. If the feed's node dies too, both are moved, and the run goes on.

**Promise.** A source is started again when it ends. A machine that is short of processes loses its work after ten seconds.

**Cause.** `Shortages` hears only of nodes that cannot be started. A source that cannot be is shown in status, but moves neither the head nor its node.

**Fix.** A head that cannot start a source for ten seconds is left as one that cannot start a node is. The head and the source follow the feed's node.

**Cost.** A rewind of that machine's nodes. The head of a run that has failed, and only logs, has no node to follow, and stays.

**Test.** `tests/system/failover/source_leaves_a_machine_that_cannot_start_it.py`.

**Found by** a tester of the core.
