# 2032: A stop makes the cluster forget where a spool is

**Found by** a tester of the fix of [1965](1965-feed-that-waits-loses-the-sky.md), before that was released.

**How it showed.** A run was stopped while its feed waited, and later resumed. All of the wait was flagged.

**Cause.** A stop took away the places of its sources, and an agent removes a spool that has none.

**Fix.** A stopped run keeps its former sources, and its last head among them. On resuming, an agent that finds a spool starts a receiver on it.

**Cost.** None.

**Test.** `tests/system/sources/spool_outlasts_a_stop.py`.
