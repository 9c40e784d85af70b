# 101: after `recover`, a finished run showed its nodes at round 0

**Showed.** Status gave 0 finished rounds for each node, beside 2,000 saved.

**Cause.** How far each node had got was only in etcd.

**Fix.** The plan, which is on the disks, takes those counts at each rewind and when the run ends, as it does the restarts.

**Tests.** tests/system/status/finished_run_keeps_its_rounds_after_recover.py, and `TheNodesOfAStoppedRunAreAsFarAsTheyWere` in tests/sim/recovery/after_etcd_is_lost_test.cpp.

**Cost.** A number for each node in the plan.

**Found by** the review that listed the known bugs at c29404f.
