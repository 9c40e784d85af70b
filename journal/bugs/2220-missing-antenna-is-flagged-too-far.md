# 2220: After any flag, a `missing` antenna is flagged as far as the furthest antenna

**How it showed.** Each antenna has had one flagged round. One is at round 10,000 and another at 500, as when files are fed in turn or one clock is fast. A third is given as `missing`, and is flagged up to 10,000. When it is back, its samples from round 500 are refused.

**Promise.** `missing` logs flags in step with the slowest other antenna (docs/correlator.md).

**Cause.** New with the fix of [1931](1931-two-operators-wait-for-each-other.md), which names a part of this as its cost. `Controller::pace` takes every antenna that has ever had a flag for one that another operator stands in for. On a real night that is all of them.

**Fix.** Old flags count for nothing. A missing antenna leads another only by as many flags as `operate` has seen that one get since the order, and since its last sample, and by 5 s at most. Each begins with one flag, so two operators draw each other on, by steps that double. An antenna that stands is never passed by more than that one flag.

**What was rejected.** To pass over an antenna whose last round is a flag. One that began late, and whose file is still to be fed, ends with a flag too, and the loss would be the same.

**Cost.** Two operators take about a second to get up to speed, and then gain at most 10 s in two statuses. The one flag is logged even if the slowest antenna has not got that far. And while another antenna is itself being flagged, a missing one may get up to 5 s ahead of it, though never of one that is sampling.

**Test.** `radio/tests/system/attendant/missing_antenna_keeps_step_after_old_flags.py`

**Found by** a tester of the clients and connectors.
