# 175: a fork took its orders with it

The real history had been stopped, or resumed without `--retain`. It became a fork, was found to have the run's bytes, and was deleted. The run went on, and
trimmed under the old retention.

**Cause.** Orders were taken only from a version that was absorbed.

**Fix.** The run takes the orders of every version as it is heard, also of one that becomes or joins a fork (`absorb_orders_of_fork`). A fork can only lengthen the
retention until its input is known to be the run's. Its pins stay with it, and keep it.

**Test.** `OrdersOfAFork` in tests/sim/recovery/what_versions_keep_test.cpp, and tests/system/recovery/orders_outlast_a_dropped_fork.py.

**Cost.** A stop in a forked history now stops the run too, if it is the later order.

**Found by** the review that listed the known bugs at c29404f.
