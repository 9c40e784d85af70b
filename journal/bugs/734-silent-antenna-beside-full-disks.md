# 734: a silent antenna was never flagged while the other feeds waited for the graph

The graph waited for it, and they for the graph, since their disks were nearly full.

**Cause.** The attendant flags nobody unless it hears half of the array. The fix of [251](251-flag-silent-with-printing-sources.md) counted a feed as heard at a source's cap, but not at its disks' limit.

**Fix.** Status says which feeds are at that limit, and they count too. Feeds that are ahead also leave room for those that lag, up to their first trim.

**Test.** `radio/tests/system/attendant/dead_antenna_is_flagged_while_feeds_wait_for_room.py`.

**Found by** an independent tester of the clients and connectors.
