# 1679: A group that was set aside never takes over

**How it showed.** Three of seven machines are cut off from three others, and are set aside. Two of the group at work then go off. The feed waits for "a third machine" until the network heals, though five are up and four reach each other. Status says that only two are up.

**Promise.** P1 and P5: partitions are routed round. It is what is left of [1405](1405-partition-between-groups-passes-for-overload.md).

**Cause.** `Partitions::update` ranks by `!is_beyond` before all else. So the last machine of the group at work keeps any number of others set aside.

**Fix.** The machine with the fewest partitions ranks first, as before any was set aside. To be at work only settles a tie.

**Cost.** The work goes over as soon as the other group is the larger, even if the smaller could have gone on. That is one failover.

**Test.** `tests/system/failover/group_that_was_set_aside_takes_over.py`, and `TwoGroups` in `tests/sim/failover/groups_test.cpp`.

**Found by** a tester of the core's fixes.
