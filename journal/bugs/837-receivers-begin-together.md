# 837: two receivers that began together could follow different stations

**Cause.** The first fix of [736](736-new-standby-takes-another-station.md) left a tie alone.

**Fix.** The station whose samples have been acknowledged wins. A standby takes no packets until it has been told which that is, or for 1.5 s.

**Test.** `tests/system/sources/receivers_that_begin_together_agree.py`.

**Found by** an independent tester, who attacked the fix of 736.
