# 2223: A receiver that cannot start is not replaced while its feed waits

**How it showed.** The head is down and the feed waits. The receiver that is to listen in its place exits at each start, as on a host whose interface is gone or whose port is taken. Another machine could listen, but none was tried in 25 s, and the wait is flagged.

**Promise.** docs/sources.md: while a feed waits its receiver is run all the same, on another machine if the head's is down.

**Cause.** The fix of 2035 moves on in `keep_listening` only if the receiver `stays_deaf`, which is never said of one that has no process.

**Fix.** [The list of receivers](../observatory/the-list-of-receivers.md) tries other machines for a receiver that is absent, as for one that is deaf, whether or not the feed is open.

**Test.** `tests/system/sources/stand_in_that_cannot_start_is_replaced.py`

**Found by** a tester of the clients and connectors.
