# 441: with one machine left, no order was carried out

**How it showed.** `tests/system/logs/mending_test.py` hung, in a `feed` that waited for a pulse. `stop` did the same.

**Cause.** The fix of [522](522-order-to-a-copy-of-etcd.md) has a client wait for the coordinator's pulse. One that is alone lets its pulse stop, so that any others may take over.

**Fix.** A client that sees no pulse asks for one, once a second. A `feed` asks only if the coordinator is its head, since no other is known to be of this cluster.

**Test.** `tests/system/failover/lone_machine_obeys_orders.py`.

**Found by** the project's own tests.
