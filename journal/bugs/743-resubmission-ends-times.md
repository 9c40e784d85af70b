# 743: a live run that was submitted again refused every time in UTC

**How it showed.** It was given `--retain`, at the same rate. `pin`, `read`, `audit` and `export` then said that it had not kept to one schedule.

**Cause.** They asked whether it had ever been submitted again.

**Fix.** The plan notes the last submission that left the first one's schedule alone.

**Test.** `tests/system/archives/times_in_utc_outlast_a_resubmission.py`, which was seen to fail without the fix.

**Cost.** A plan has a field more, at its end.

**Found by** an independent tester of the operator's tools.
