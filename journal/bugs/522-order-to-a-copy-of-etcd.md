# 522: an order that was given to a copy of etcd reached the original cluster

**How it showed.** A snapshot was restored to a second etcd, as in a drill. `delete --etcd THE_COPY` deleted the run from the original.

**Cause.** The copy names the original's machines, and the key is the same.

**Fix.** Before its first order or frame, a client waits to see the coordinator's pulse change in the etcd that it was given (`ClientSession::await_pulse`).
Nobody writes to a copy.

**Test.** `tests/system/copies/order_to_a_restored_copy_spares_the_original.py`.

**Cost.** Up to a tenth of a second more for each such command. A new `feed` waits while there is no coordinator, or etcd takes no writes. Sources do not.

**Found by** an independent tester of the operator's tools.
