# 1230: A bound changed the bytes of a guest

Two guests from round 2,000, whose graphs differed in one bound, differed in every round. Replays through another graph did the same.

**Cause.** New stages started at a cut. A cut's shape follows from the bounds as well as the delays, so a bound decided how many rounds of zeros a stage was given first.

**Fix.** A stage's first round follows from the delays alone (`graph/late_start`). Its node still starts at the cut, and writes zeros until then. Where no bound shaped the cut, the bytes are what they were.
A loop that no source feeds runs as far ahead as its bounds allow, so for such a graph the first cut is moved earlier instead.
A run stores its beginning, and hands it to its audits and replays. One that was stored without it has none, and its stages start with their nodes, as they did. An export starts at a checkpoint where no stage is waiting, so archives are unchanged.

**Rejected.** Starting every node in the same round, as at round 0, would have changed the bytes of every late start, and given the first cut a shape of its own in some thirty places.

**Cost.** One comparison in each step of a node, and a field in a guest's and a re-run's record.

**Tests.** `tests/sim/runs/late_start_test.cpp` varies bounds, placement, pacing, strides and crashes on random graphs, and the simulator's guests are judged against other bounds.
`tests/system/sources/bounds_change_no_byte_of_a_late_start.py`; `tests/system/cli/guests_outlast_an_upgrade.py` has runs that 5a247431 began.

**Found by** a tester of graphs.
