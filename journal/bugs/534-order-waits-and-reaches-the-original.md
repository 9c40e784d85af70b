# 534: an order that waited for a copy's agents went to the original cluster

**How it showed.** `delete --etcd THE_COPY` waited, as the fix of [522](522-order-to-a-copy-of-etcd.md) has it. The copy's agents were started, and the original's run was deleted.

**Cause.** The client went on with the record that it had read before the pulse.

**Fix.** It reads the record and the plan again. A coordinator's pulse counts only once etcd shows which machines it has heard, so that no frame goes to the original's head either.

**Test.** `tests/system/copies/waiting_order_to_a_copy_spares_the_original.py`.

**Cost.** Just after a change of coordinator, a new command waits for its roll call.

**Found by** an independent tester of the operator's tools, attacking the fix of 522.
