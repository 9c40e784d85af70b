# 193: large frames never crossed a slow network

**How it showed.** At 150 Mbit/s no frame of 64 MiB was ever saved or read, while the network was busy all the time.

**Cause.** Timeouts counted whole messages, and each threw away the one that was on its way.

**Fix.** A connection that is receiving a long message says so four times a second, to its owner and to the sender (`linux/network/tcp_connection`). Heads, writers, readers,
trunks, snapshots and requests count that as an answer. It takes 32 KiB each time, so a path that only drips is still given up.

**Test.** `tests/system/failover/large_frames_cross_a_slow_network.py`.

**Cost.** One more kind of message on the wire.

**Found by** the review that listed the known bugs at c29404f.
