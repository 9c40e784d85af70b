# 729: `--other-code` could not start from a correlator's checkpoint of an earlier version

An audit of a span exited 2: the label "lists another state".

**Cause.** The fix of [259](259-first-integration-of-a-replay.md) added a field to that state.

**Fix.** In a graph from before that fix, the label keeps it in a spare field, so its state is laid out as it was.

**Test.** `EarlierOrders.TheLabelOfAnOlderGraph*`. A span of an archive made by c29404f was audited by hand.

**Cost.** What 1923293 made of such an older graph file has the longer state, so only its own code, which the archive has, can start from its checkpoints.

**Found by** an independent tester of the clients and connectors.
