# 1679: A group that was set aside never takes over

**Open.** Three of seven machines are cut off from three others, and are set aside. Two of the group at work then go off. The feed waits for "a third machine" until the network heals, though five are up and four reach each other. Status says that only two are up.

**Promise.** P1 and P5: partitions are routed round. It is what is left of [1405](1405-partition-between-groups-passes-for-overload.md).

**Cause.** `Partitions::update` ranks by `!is_beyond` before all else. So the last machine of the group at work keeps any number of others set aside.

**Test.** `tests/system/failover/group_that_was_set_aside_takes_over.py`.

**Found by** a tester of the core's fixes.
