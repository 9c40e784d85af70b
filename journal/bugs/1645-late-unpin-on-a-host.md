# 1645: A delayed, interrupted `unpin` on a host undoes its guest's later `pin`

**How it showed.** `unpin --run sky guest-burst` is held up in the network, and interrupted. The guest's `pin` is given again, and exits 0. Then the first arrives, and the pinned input is trimmed, while the guest still lists its pin.

**Promise.** docs/runs.md: an interrupted command may still be carried out, "but never so as to undo an order that you give afterwards".

**Cause.** `OrderBook::Entry::undoes` ([1201](1201-interrupted-order.md)) compares only orders with one run's name and one pin's. Since [1204](1204-guests-pins-share-a-name.md) the two halves of a guest's pin change together, under two names.

**Fix.** The book also notes the other run that an order bears on, and the guest's pin of which a host's is half. By the same rule a late `delete` fails once a guest or a replay of its run has been submitted.

**Cost.** None.

**Test.** `tests/system/failover/late_unpin_on_a_host_spares_its_guests_pin.py`.

**Found by** a tester of the operator's tools.
