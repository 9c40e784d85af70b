# 1902: A rack that is cut off takes over, and the run stands

**How it showed.** Of racks of four, two and one machines, the largest loses its way to the others. All reach etcd. That rack then coordinates, takes the rest for dead, and waits "for a second rack" until the network heals. No input is acknowledged. If it loses its power instead, the run goes on. With racks of 2, 1 and 1, or 3, 2 and 1, the other racks went on for 20 to 30 s, until the lone rack deposed their coordinator.

**Promise.** Any one rack of three may be lost with no operator, and partitions between groups are routed round.

**Cause.** `FailureDetector::count_heads`, `may_judge` and `gives_way` count machines, and never ask whether those that are heard could open a log. By the code, `Partitions::update` knows nothing of racks either.

**Fix.** The coordinator asks which side could keep the runs' logs open: the machines that it hears, or the others (`FailureDetector::weigh_sides`).
If only the others could, it stops its pulse for 2.5 s in every 10, so that they take over if they live. If only its own could, it does not give way to a greater number.

**Not chosen.** To stop the pulse for good. The others are mostly dead, and every agent that lost touch for a moment would then take over.

**Cost.** Where neither side can go on, and each takes the dead for the other's, the role changes sides every few seconds. No feed is logged then in any case.

**Later.** [2080](2080-two-sides-depose-each-other.md) lessened that cost, and [2081](2081-lone-rack-is-kept-at-work.md) covers a coordinator that hears both sides.

**Test.** `tests/system/failover/cut_off_rack_does_not_take_over.py`.

**Found by** a tester of the core.
