# 258: an order beyond 8,192 waiting was confirmed, and dropped

**Cause.** A filter bank dropped the furthest correction, and a schedule the furthest scan.

**Fix.** They drop none. Refusing was not enough, since `operate` cannot know what others have logged once the control feed is trimmed.

**Test.** `radio/tests/system/attendant/confirmed_order_is_kept.py`, and `WaitingOrders.NoneIsDroppedHoweverManyAreStillToCome`. The test that a replay is refused after a drop now asks that all are handed on.

**Cost.** 64 bytes of state for each order that waits, bounded only by the control feed's one a round.

**Found by** the review that listed the known bugs at c29404f.
