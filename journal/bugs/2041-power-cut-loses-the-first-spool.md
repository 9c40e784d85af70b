# 2041: A power cut loses the earlier of two spools

**How it showed.** Two machines have spooled in turn while a feed waits. The power fails, and all return. The earlier spool is flagged and deleted.

**The promise.** sources.md: when the feed opens the head goes to the samples.

**The cause.** By the code: the feed opens at once, and `keep_former_sources` (standbys.cpp) dropped a machine that has reported, but whose receiver has not yet said what it holds.

**The fix.** An agent with a spool reports its source as cold from the start. A head that gets samples, but has an outage before it, lets no former source go that may have them.

**Cost.** While a head stays cold, a dead former source is waited for at each outage.

**The test** is `tests/system/sources/two_spools_outlast_a_power_cut.py`. A tester of the fix for [1965](1965-feed-that-waits-loses-the-sky.md) found it.
