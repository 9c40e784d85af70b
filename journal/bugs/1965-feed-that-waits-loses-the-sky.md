# 1965: A feed that waits loses the sky

**Found by** a review of the known issues, which listed 712, 793 and the wait for a third machine as costing only time.

**How it showed.** With `--hold 2`, a wait of 8 s on two of five machines left 2,199 rounds flagged, and a head that died while etcd was down 2,362. After a power cut from which one machine stayed off, nobody listened at all.

**Cause.** An agent started no source for a closed feed, a receiver took no packet until it knew the log's end, and it kept samples only in memory.

**Fix.** Receivers run while their feed is closed, and keep what waits on the disk. [The design](../observatory/a-feed-that-waits.md) has the rule, what was rejected, and what is not covered.

**Cost.** A feed that waits writes its stream to the disk of each of its receivers, up to half of the unclaimed room. Afterwards the graph has all that to catch up on.
Each source takes one more of its agent's descriptors. A receiver that is catching up, and has a standby, waits 1.5 s at each outage from the wait.
Before it flags more than half its hold, it waits up to 10 s for a former source whose machine is down.

**Tests.** `tests/system/sources/feed_that_waits_keeps_the_sky.py`, whose cases all fail without the fix; `own_receiver_keeps_the_sky_within_the_room.py` beside it; `Spooling.*`; and `Standbys.OneListensWhileTheFeedWaitsAndThenGetsTheHead`. The simulator's `--sources` mode has such receivers, but no spool.
