# 880: one stray packet at the head, before the digitiser began, barred the true station for good

**Cause.** Since [833](833-stray-at-the-standby.md) one acknowledged round bound all of a feed's receivers to its station.

**Fix.** It takes half a second of samples.

**Test.** `tests/system/sources/stray_at_the_head_spares_the_true_station.py`.

**Found by** an independent tester, who attacked the fix of 833.
