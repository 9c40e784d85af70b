# 2032: A stop makes the cluster forget where a spool is

**Open.** A machine spools in place of a head that is down. The run is stopped, the machines return, and it is resumed. Those rounds are flagged, and the spool is deleted.

**The promise.** sources.md: when the feed opens the head goes to the samples. It advises against such a stop, but a spool at the head is logged on resuming.

**The cause.** `steer_standbys` (src/coordinator/feeds/standbys.cpp:255-260) erases all places once the run is not under way. On resuming, `Sources::drop_spools` finds none there.

**The test** is `tests/system/sources/spool_outlasts_a_stop.py`. A tester of the fix for [1965](1965-feed-that-waits-loses-the-sky.md) found it.
