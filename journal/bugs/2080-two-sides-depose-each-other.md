# 2080: Two sides of a partition depose each other for ever

**Open.** Of racks of four, two and two machines, one of the last is off. The largest rack then loses its way to the others, but not to etcd. The three that are left could go on. But the coordinator changes every two seconds, nothing is logged, and `status` mostly times out. Before the fix of 1902 the run stood too, but status answered and said why.

**Promise.** P1 and P5: partitions are routed round.

**Cause.** `FailureDetector::weigh_sides` counts every machine that it does not hear for the other side, even one that has long been down. The three so take both sides for fit, and give way as the fewer. The lone rack is stranded, and gives way too.
Likewise, with two of five machines off and a third cut off, the role changes every two seconds, where it used to stay. A run with no feed still goes on then.

**Test.** `tests/system/failover/cut_off_rack_gives_way_beside_a_dead_machine.py`.

**Found by** a tester of the core's fixes.
