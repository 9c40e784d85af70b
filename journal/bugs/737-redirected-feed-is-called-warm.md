# 737: `feed` as a standby was called warm if its standard error was redirected

As in [156](156-feed-as-standby.md), samples then vanished at a failover, and later ones lay under earlier rounds.

**Cause.** `feed` and `receive` spoke to their agent on standard error, and a source that says nothing is trusted.

**Fix.** They open the agent's pipe themselves, and use standard error only if they cannot, as when they run as another user.

**Test.** `tests/system/sources/feed_with_a_log_file_is_never_warm.py`.

**Found by** an independent tester of the clients and connectors.
