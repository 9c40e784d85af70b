# 1664: Large pings stop a graph that needs no large packet

**How it showed.** A slow graph has frames of 8 bytes. Every path between its four machines loses the packets of over 1,500 bytes. Two machines are set aside, which mends nothing. Mostly the run then stands for as long as that lasts, and some rounds have one copy that is up. It used to go on, with a clean status.

**Promise.** The graph runs while two machines that take work reach each other.

**Cause.** Since the fix of [1605](1605-head-that-loses-large-packets-stays.md), a lost large ping is a partition, also if the run is on schedule and no other path is better.

**Fix.** Large pings go only where work already stands, as 1605 now says.

**Cost.** None.

**Test.** `tests/system/failover/small_frames_go_on_where_no_large_packet_passes.py`.

**Found by** a tester of the fixes.
