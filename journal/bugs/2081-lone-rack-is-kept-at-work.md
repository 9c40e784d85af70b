# 2081: A coordinator that hears both sides keeps the lone rack at work

**Open.** Of racks of four, two and one machines, the largest loses its way to the others. All reach the coordinator. The two small racks are set aside, and the logs wait "for a second rack" until the network heals. Status says "bring back one of , or", with no name.

**Promise.** Any one rack of three may be lost with no operator, and partitions are routed round.

**Cause.** `Partitions::update` knows nothing of racks, as [1902](1902-cut-off-rack-takes-over.md) admits.

**Test.** `tests/system/failover/coordinator_that_hears_all_sets_the_lone_rack_aside.py`.

**Found by** a tester of the core's fixes.
