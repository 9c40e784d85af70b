# 2036: A mistyped command deletes the spool

**Open.** While a feed waits, its command is given a wrong `--sample-rate`, and mended three seconds later. All that had been spooled is flagged.

**The promise.** digitisers.md: one that starts on the same machine takes the spool over; B14.

**The cause.** `Spool::Spool` (radio/packets/spool.cpp:66) at once removes every file of another timing, before the new receiver has taken a packet.

**The test** is `tests/system/sources/spool_outlasts_a_mistyped_command.py`. A tester of the fix for [1965](1965-feed-that-waits-loses-the-sky.md) found it.
