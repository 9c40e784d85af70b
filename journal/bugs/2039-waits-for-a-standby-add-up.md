# 2039: The waits for a standby add up, so a flapping antenna falls ever further behind

**Open.** A feed with a standby gets packets for 0.1 s in each 0.9 s, with no fault in the cluster. Its log falls behind by 0.3 s each second, and holds the graph back. It used to stay 2 s behind.

**The promise.** sources.md: a receiver waits 1.5 s before it flags an outage.

**The cause.** `hand_over` in `Forwarder::consider_flagging` (radio/packets/forwarder.cpp:260) waits for the length of each outage again, from when the log got there.

**The test** is `tests/system/sources/stream_in_bursts_is_kept_up_with.py`. A tester of the fix for [1965](1965-feed-that-waits-loses-the-sky.md) found it.
