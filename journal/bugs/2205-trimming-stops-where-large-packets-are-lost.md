# 2205: Trimming stops under a clean status if a machine loses only large packets

**How it showed.** A run with `--retain 20` has thin logs, and a node with large snapshots. That node's machine, of six, loses every packet of over 1,500 bytes. The run saves 300 more rounds and trims none, and `problems` is empty. If the small packets are lost too, the node moves and trimming goes on.

**Promise.** Failures are mended with no operator, and status is clean only if all that the run needs to resume has its full redundancy.

**Cause.** By the code, the node's snapshots reach no other machine, so no cut becomes safe. The fix of [1908](1908-outputs-head-that-loses-large-packets-stays.md) sends large pings only for silent trunks and logs that stand, and a snapshot's source gets small ones.

**Fix.** By [the rule for standstills](../recovery/status-by-progress.md), a cut that has been taken and does not become safe is a problem, and the machine whose snapshot has the fewest copies sends large pings.

**Test.** `tests/system/failover/checkpoints_go_on_where_large_packets_are_lost.py`.

**Found by** a tester of the core.
