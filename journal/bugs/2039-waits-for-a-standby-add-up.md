# 2039: The waits for a standby add up, so a flapping antenna falls ever further behind

**Found by** a tester of the fix of [1965](1965-feed-that-waits-loses-the-sky.md), before that was released.

**How it showed.** A feed with a standby gets packets for 0.1 s in each 0.9 s, with no fault in the cluster. Its log falls behind by 0.3 s each second, and holds the graph back. It used to stay 2 s behind.

**The promise.** sources.md: a receiver waits 1.5 s before it flags an outage.

**The cause.** `hand_over` in `Forwarder::consider_flagging` waited for the length of each outage again, from when the log got there.

**Fix.** Only outages from a time when the feed was closed are waited for again, and there are only so many.

**Cost.** 1.5 s for each of those, while the feed catches up.

**Test.** `tests/system/sources/stream_in_bursts_is_kept_up_with.py`.
