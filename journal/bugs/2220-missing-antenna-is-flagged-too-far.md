# 2220: After any flag, a `missing` antenna is flagged as far as the furthest antenna

**Open.** Each antenna has had one flagged round. One is at round 10,000 and another at 500, as when files are fed in turn or one clock is fast. A third is given as `missing`, and is flagged up to 10,000. When it is back, its samples from round 500 are refused.

**Promise.** `missing` logs flags in step with the slowest other antenna (docs/correlator.md).

**Cause.** New with the fix of [1931](1931-two-operators-wait-for-each-other.md), which names a part of this as its cost. `Controller::pace` takes every antenna that has ever had a flag for one that another operator stands in for. On a real night that is all of them.

**Test.** `radio/tests/system/attendant/missing_antenna_keeps_step_after_old_flags.py`

**Found by** a tester of the clients and connectors.
