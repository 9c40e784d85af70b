# 764: A late copy of an order undid the operator's next one

`submit --retain 500` was held up in the network, sent again, and exited 0. A plain `submit` followed. Then the first copy arrived, and acknowledged rounds were trimmed. A `stop` could do likewise.

**Cause.** The coordinator could not tell an order that had been carried out and overtaken from a new one.

**Fix.** An order carries a random number, and how often it has been sent. The coordinator heeds only the last copy. Other coordinators already refused it, since a request names the one that it is for.

**Cost.** Two more fields in a request, and a few bytes at the coordinator for each order that had to be sent again. The order of a command that was killed, or gave up, may still be carried out late.

**Test.** `tests/system/failover/late_copy_of_an_order_spares_the_next.py`, which was seen to fail without the fix.

**Found by** an independent tester of the core.
