# 623: a feed to a half-started copy of a cluster went into the original

**How it showed.** Two of a restored copy's three agents were up, and not the feed's head. `feed --etcd THE_COPY` exited 0, and its rounds were in the original's feed.

**Cause.** A writer dialled the head of a tail that was being sealed, though that machine was down. Its address and incarnation were the original's.

**Fix.** It dials nobody while the head is down, and makes no detour through a machine that is down (`log/writer`).

**Test.** `tests/system/copies/feed_to_a_copy_spares_the_originals_head.py`.

**Found by** an independent tester, attacking the fix of [534](534-order-waits-and-reaches-the-original.md).
