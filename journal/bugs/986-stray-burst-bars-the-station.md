# 986: a few stray packets before the digitiser began still barred the true station

**Cause.** The first fix of 916 counted packets.

**Fix.** [Up to eight packets](930-early-outage-gives-the-feed-away.md) that came alone give way to a longer stream, once their sender has been silent for half a second.

**Test.** `tests/system/sources/three_strays_spare_the_true_station.py`, which its finder saw fail without the fix.

**Cost.** As many of the true stream's first packets are left out.

**Found by** an independent tester, who attacked the fix of 916.
