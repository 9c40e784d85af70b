# 2038: A short spool is not awaited for ten seconds

**Found by** a tester of the fix of [1965](1965-feed-that-waits-loses-the-sky.md), before that was released.

**How it showed.** With the default hold, a head spools for a wait of 7 s and dies. It is back 6 s after the feed has opened elsewhere, but its rounds have been flagged.

**The promise.** sources.md: if their machine is down then, they are flagged after 10 s.

**The cause.** `Forwarder::awaits_standby` expected a spool only if the outage is longer than the hold and 1.5 s, but one begins at half the hold.

**Fix.** It waits whenever the outage is over half the hold, and longer than a failover.

**Cost.** A feed whose head is dead may stand a few seconds longer.

**Test.** `tests/system/sources/short_spool_is_awaited_for_ten_seconds.py`.
