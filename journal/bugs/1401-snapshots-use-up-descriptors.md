# 1401: Snapshots use up an agent's descriptors, and it exits

**How it showed.** 300 nodes with 80 KiB of state each run on three agents under `ulimit -n 1024`, with no fault. Within seconds an agent exits with "out of file descriptors". Its nodes go to the others, which may then exit too. `tidelock run` reckons that this graph needs 663. Any other shortage of descriptors ends an agent that has such a node, at its next snapshot.

**Promise.** A machine that runs short of descriptors is waited for and named, and no agent dies by itself.

**Cause.** A snapshot of over 32 KiB comes as a file in memory, and the agent keeps its descriptor for as long as it holds the snapshot, which is many for each node. `receive_packet` throws on `MSG_CTRUNC`, and `ChildNode::drain` does not catch that.

**Fix.** An agent keeps the descriptor only of a snapshot of 8 MiB or more. One that it has no means to take counts as a shortage of that node.

**Cost.** A smaller snapshot is copied once more when its node goes back to it.

**Test.** `tests/system/failover/agents_survive_snapshots_that_use_up_descriptors.py`.

**Found by** a tester of the core.
