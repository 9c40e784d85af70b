# 1648: A feed is given the length of its fork, and so rounds that never were

**Open.** A forced seal gives up rounds up to 2,000, and the run is fed others up to 1,500. After a power cut the machines with the first rounds return first, and those become a fork. But the run's own `acked` is now 2,000. With every disk back, its feed stays closed for want of rounds 1,500 to 1,999. If it was sealed again meanwhile, those are called lost, and the graph stands there, however much is acknowledged after them.

**Promise.** `acked` counts rounds that can be read. Machines that are merely away cost no round, and two histories are never merged.

**Cause.** By the code, `weigh_evidence` takes the other history's outputs or checkpoints, on the returning machines, to show how far the present epoch was acknowledged. `Progress` keeps that count when the fork is split off, and `choose_end` never ends before it.

**Test.** `tests/system/recovery/second_forced_seal_makes_no_rounds_up.py`.

**Found by** a tester of the operator's tools.
