# 2226: After a change of command, what a waiting feed's second receiver keeps is lost

**How it showed.** While a feed waits, its antenna is silent for 10 s, so a second receiver is started beside the one that spools. The antenna returns, and `--hold` is changed. Only the second receiver starts again. When the feed opens, all from that restart on is flagged, though it has been listening.

**Promise.** docs/sources.md: when the feed opens, the head goes to the samples.

**Cause.** By the code, `Sources::may_start` does not start the new command of a source that is only kept. The rest is likely, but not proven: the head later goes to that machine, whose new receiver logs the old spool. It has never seen the feed closed, so `Forwarder::consider_flagging` leaves no time for a hand-over at the outage that follows.

**Fix.** [The list of receivers](../observatory/the-list-of-receivers.md) keeps a machine until the log has its samples, and the head pulls from all of them.

**Test.** `tests/system/sources/former_receivers_outage_is_filled_after_a_change.py`

**Found by** a tester of the clients and connectors.
