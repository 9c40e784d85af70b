# 755: an order to a copy of a cluster let a waiting feed go into the original

**How it showed.** One agent of the copy was up, and `feed` waited. Any order to the copy ended that wait, and the frames were in the original's feed.

**Cause.** A coordinator that is alone marks nobody as down, and gives a pulse for every order.

**Fix.** That of [742](742-reader-of-a-copy.md): a client dials no agent that its coordinator has never heard. The pulse says whether there is any.

**Test.** `tests/system/copies/order_to_a_lone_copy_sends_no_feed_to_the_original.py`, which was seen to fail without the fix.

**Found by** an independent tester of the operator's tools.
