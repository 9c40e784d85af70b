# 2224: A change of command restarts both receivers of a waiting feed together

**How it showed.** The head is down, the feed waits, and two receivers keep its samples. Their command is changed. Nothing happens for 30 s, and then both are ended at once. The time until their successors listen is flagged: 0.4 s for a plain `receive`, and 2.2 s in the test.

**Promise.** Y6: when a source's command is changed, the receiver and its standby restart in turn, and no sample is lost.

**Cause.** `sources_to_restart` lets a standby go only if the head stands in for it, and the head is down. So both run into the same limit of `Sources::may_linger`.

**Fix.** [The list of receivers](../observatory/the-list-of-receivers.md) took the place of the standbys. Each agent ends an old command only once its own new one hears.

**Test.** `tests/system/sources/receivers_of_a_waiting_feed_restart_in_turn.py`

**Found by** a tester of the clients and connectors.
