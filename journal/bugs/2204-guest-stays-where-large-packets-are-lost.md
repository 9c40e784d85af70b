# 2204: A guest stands on a machine that loses only large packets

**How it showed.** A guest reduces a feed of 4 KB frames to a thin output. Its graph names one machine of six, which is not the feed's head. That loses every packet of over 1,500 bytes. The recording goes on, but the guest saves nothing more, and status does not name the machine. If the small packets are lost too, the guest moves and goes on.

**Promise.** The graph runs, and mends failures with no operator, while two machines reach each other.

**Cause.** It is what the fix of [1908](1908-outputs-head-that-loses-large-packets-stays.md) leaves. Large pings go only where a trunk is silent or a head lacks its quorum. A pump that cannot fetch committed input is neither.

**Fix.** By [the rule for standstills](../recovery/status-by-progress.md), a graph that has its input and does not move is a problem, and its last node's machine sends large pings.

**Test.** `tests/system/failover/guest_leaves_a_machine_that_loses_large_packets.py`.

**Found by** a tester of the core.
