# 2037: An agent's restart while its spool is being logged loses the rest

**Found by** a tester of the fix of [1965](1965-feed-that-waits-loses-the-sky.md), before that was released.

**How it showed.** The agent was restarted while the spool was being logged. The head went elsewhere, and flagged the rest.

**Cause.** Only a head whose machine was down was kept as a former source, and this one was up again.

**Fix.** One that has restarted is kept too. That alone failed five times of five, since it reported no source yet, and was dropped as the feed opened. So an agent that finds a spool starts its receiver at once.

**Cost.** None.

**Test.** `tests/system/sources/spool_outlasts_a_restart_while_it_is_logged.py`.
