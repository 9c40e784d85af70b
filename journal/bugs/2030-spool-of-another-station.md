# 2030: A receiver logs the spool of another station

**Open.** While a feed waits, a receiver of one's own is started for the wrong station, killed, and started for the right one. The right one logs the other station's samples, with no message.

**The promise.** K28: a receiver logs only the station that it was told to.

**The cause.** `timing_of` (radio/cli/receive.cpp:112) names files by format, start and rate alone. Station, sender, thread, channel, polarisation and coding are left out, and `SpoolFolder` takes any unlocked folder of that run and feed.

**The test** is `tests/system/sources/spool_of_another_station_is_not_logged.py`. A tester of the fix for [1965](1965-feed-that-waits-loses-the-sky.md) found it.
