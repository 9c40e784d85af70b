# 2530: A recovery set sound machines aside, and never ended

**Promise.** A run goes on through the loss of a rack, and comes back to its schedule.

**Cause.** With networks 70% full, catching up and repair fill them. Frames then wait at sound machines, which the rules for sick ones took for slowness.
The remedy was to call the machine down. That made a new backlog and a new repair, and so the next machine looked slow.

**Fix.** A slow machine stays up, so what it has stored needs no repair. And no wait is held against a machine's network while several networks are full, or the run is making up for a move.
[Load follows capacity](../recovery/load-follows-capacity.md) has the design.

Repair now [gives way](../recovery/an-order-of-bytes.md) to frames that catch up. The original reproduction was then 6.9 s behind at worst, and 1.0 s after 45 s.

**Test.** `FullNetworks.TheLossOfARackCostsNoOtherMachineItsWork`, in `tests/sim/failover/uneven_test.cpp`. It shows that no sound machine loses its work, and not that the run comes back.
