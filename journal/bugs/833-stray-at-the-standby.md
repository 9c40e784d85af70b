# 833: one stray packet at the standby made the head leave out the true stream

**Cause.** The first fix of [736](736-new-standby-takes-another-station.md) believed whichever receiver had chosen first.

**Fix.** Only a station whose samples have been acknowledged is told of.

**Test.** `tests/system/sources/stray_at_the_standby_spares_the_head.py`.

**Found by** an independent tester, who attacked the fix of 736.
