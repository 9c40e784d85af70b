# 2037: An agent's restart while its spool is being logged loses the rest

**Open.** A feed opens at the machine that spooled, whose agent is restarted before the log has caught up. The head goes to its node, and the rest of the spool is flagged and deleted.

**The promise.** sources.md: the head goes to the samples, and they are flagged only if their machine is down for 10 s.

**The cause.** By the code: `keep_former_sources` (src/coordinator/feeds/standbys.cpp:172-175) forgets the head once it is open, and keeps it in a seal only if it is down or reports samples. A restarted agent is up, and reports no spool.

**The test** is `tests/system/sources/spool_outlasts_a_restart_while_it_is_logged.py`. A tester of the fix for [1965](1965-feed-that-waits-loses-the-sky.md) found it.
