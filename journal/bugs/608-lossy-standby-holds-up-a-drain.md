# 608: a standby that lost packets held up a drain for good

**Cause.** Other machines were tried only if it got no packets at all.

**Fix.** They are tried once it has not been warm for 10 s beside a head that is supplied, and status lists it.

**Test.** `tests/system/sources/drain_ends_with_a_lossy_standby.py`.

**Found by** an independent tester, who attacked the fix of 153 and 363.
