# 1664: Large pings stop a graph that needs no large packet

**How it showed.** A slow graph has frames of 8 bytes. Every path between its four machines loses the packets of over 1,500 bytes. Two machines are set aside, which mends nothing. Mostly the run then stands for as long as that lasts, and some rounds have one copy that is up. It used to go on, with a clean status.

**Promise.** The graph runs while two machines that take work reach each other.

**Cause.** Since the fix of [1605](1605-head-that-loses-large-packets-stays.md), a lost large ping is a partition, also if the run is on schedule and no other path is better.

**Fix.** Large pings go only where work already stands, as 1605 now says.

**It came back** when a checkpoint that stands began to call for large pings too ([status by progress](../recovery/status-by-progress.md)): the graph's snapshots have 4 KiB. The test failed 5 times of 5.
Now a standstill sends large pings down a path only if they pass from one of its ends to somebody, which each end tries on connections whose silence blames nobody. Where they pass nowhere the graph goes on, and status says that checkpoints are not moving.
To count the machines whose snapshots wait would not do: with one large node, a broken switch looks like one broken card.

**Cost.** Under a second more to find a machine that loses large packets, where only a standstill shows it.

**Test.** `tests/system/failover/small_frames_go_on_where_no_large_packet_passes.py`.

**Found by** a tester of the fixes.
