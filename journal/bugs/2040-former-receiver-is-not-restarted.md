# 2040: A former source that dies leaves its spool unlogged

**How it showed.** While a feed waits, the agent that spools is restarted and another takes its place. If the first one's receiver then dies, none is started there, and its spool is flagged and deleted.

**The promise.** sources.md: when the feed opens the head goes to the samples.

**The cause.** `Sources::may_start` (src/agent/sources/sources.cpp) started a source that is only kept just for an unclaimed spool, and `start` claimed that for good.

**The fix.** A source that is only kept, and has held any rounds, is started again when it fails. Until then it is reported as cold, so it keeps its place.

**Cost.** None.

**The test** is `tests/system/sources/former_receiver_with_a_spool_is_started_again.py`. A tester of the fix for [1965](1965-feed-that-waits-loses-the-sky.md) found it.
