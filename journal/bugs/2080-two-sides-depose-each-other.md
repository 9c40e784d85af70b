# 2080: Two sides of a partition depose each other for ever

**How it showed.** Of racks of four, two and two machines, one of the last is off. The largest rack then loses its way to the others, but not to etcd. The three that are left could go on. But the coordinator changes every two seconds, nothing is logged, and `status` mostly times out. Before the fix of 1902 the run stood too, but status answered and said why.

**Promise.** P1 and P5: partitions are routed round.

**Cause.** `FailureDetector::weigh_sides` counts every machine that it does not hear for the other side, even one that has long been down. The three so take both sides for fit, and give way as the fewer. The lone rack is stranded, and gives way too.
Likewise, with two of five machines off and a third cut off, the role changes every two seconds, where it used to stay. A run with no feed still goes on then.

**Fix.** A side that can go on counts only machines that are up for the other. A side that cannot still counts those that are down, since it has declared them so itself.
But for its first 30 s a coordinator leaves out those that its predecessor had as down too: neither side has heard them.

**Not chosen.** Never to count a machine that was down before the sides parted. Two racks that are cut off one after the other would then never take over.

**Cost.** Where neither side can go on, the role crosses over every 30 s or so. If the coordinator of a stranded side dies, its successor there gives way 30 s late.

**Test.** `tests/system/failover/cut_off_rack_gives_way_beside_a_dead_machine.py`, and `Roll.AStrandedCoordinatorIsSlowToSeekThoseThatItsPredecessorMissed`.

**Found by** a tester of the core's fixes.
