# 2081: A coordinator that hears both sides keeps the lone rack at work

**How it showed.** Of racks of four, two and one machines, the largest loses its way to the others. All reach the coordinator. The two small racks are set aside, and the logs wait "for a second rack" until the network heals. Status says "bring back one of , or", with no name.

**Promise.** Any one rack of three may be lost with no operator, and partitions are routed round.

**Cause.** `Partitions::update` knows nothing of racks, as [1902](1902-cut-off-rack-takes-over.md) admits.

**Fix.** One question decides between sides, here and in `weigh_sides`: `can_keep_logs_open`. If the machines that the ranking would leave could not, `Partitions::favour_a_fit_side` lets those that it would set aside go first, until each has had a turn. If no side could, the ranking stands.
Status names the machines that are beyond a partition among those to bring back.

**Not chosen.** A term for racks in the ranking. Whether a side is enough is no property of any one of its machines.

**Cost.** The coordinator knows only of pairs that have tried to reach each other. So it may keep the wrong side at first, and the run then fails over twice.

**Test.** `tests/system/failover/coordinator_that_hears_all_sets_the_lone_rack_aside.py`.

**Found by** a tester of the core's fixes.
