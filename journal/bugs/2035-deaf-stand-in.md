# 2035: A deaf receiver is not replaced while its feed waits

**Open.** The head is down and the feed waits. The machine that listens instead gets no packets. No other is tried, so the whole wait is flagged.

**The promise.** sources.md: after 10 s with no packets, other machines are tried.

**The cause.** `keep_listening` (src/coordinator/feeds/standbys.cpp:219) keeps any place whose machine is up.

**The test** is `tests/system/sources/deaf_stand_in_is_replaced.py`. A tester of the fix for [1965](1965-feed-that-waits-loses-the-sky.md) found it.
