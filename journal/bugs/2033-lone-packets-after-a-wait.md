# 2033: Lone packets are not fetched from the standby's spool

**Open.** Two receivers spool while the head is down, and each misses a few packets. Most that the new head missed are flagged, though the other has them.

**The promise.** sources.md: packets that the head misses now and then are fetched from the standby.

**The cause.** By the code: standbys do not mend each other, and `Forwarder::first_awaited_gap` (radio/packets/forwarder.cpp:138) waits at an old gap only for 1.5 s after taking over. Gaps that come back from the disk later are sent before they are asked for.

**The test** is `tests/system/sources/lone_packets_are_mended_after_a_wait.py`. A tester of the fix for [1965](1965-feed-that-waits-loses-the-sky.md) found it.
