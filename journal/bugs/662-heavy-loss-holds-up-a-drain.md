# 662: a drain never ended while every receiver lost over 1 packet in 10

**Cause.** Since [600](600-lossy-standby-is-not-used.md) they all say that they are cold, so no standby was ever warm.

**Fix.** One that has been losing packets for 10 s is warm beside a head that has been cold as long, and is supplied.

**Test.** `tests/system/sources/drain_ends_while_the_antenna_loses_packets.py`.

**Found by** an independent tester, who attacked the fix of 600.
