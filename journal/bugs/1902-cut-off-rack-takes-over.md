# 1902: A rack that is cut off takes over, and the run stands

**Open.** Of racks of four, two and one machines, the largest loses its way to the others. All reach etcd. That rack then coordinates, takes the rest for dead, and waits "for a second rack" until the network heals. No input is acknowledged. If it loses its power instead, the run goes on. With racks of 2, 1 and 1, or 3, 2 and 1, the other racks went on for 20 to 30 s, until the lone rack deposed their coordinator.

**Promise.** Any one rack of three may be lost with no operator, and partitions between groups are routed round.

**Cause.** `FailureDetector::count_heads`, `may_judge` and `gives_way` count machines, and never ask whether those that are heard could open a log. By the code, `Partitions::update` knows nothing of racks either.

**Test.** `tests/system/failover/cut_off_rack_does_not_take_over.py`.

**Found by** a tester of the core.
