# 363: a head that lost packets was kept, while its standby got them all

A third of the samples were flagged for as long as the fault lasted.

**Cause.** Only a gap of half a second counted as an outage, for which a receiver leaves its standby time to take over.

**Fix.** A receiver that has lately lost over 1 packet in 100, or 10 ms on end, says `standby: lossy`. At the head it then waits at every gap as at an outage, so the head goes to a standby that has the samples.
A lossy standby is warm only beside a lossy head, and the head does not come back to it. See also [600](600-lossy-standby-is-not-used.md).

**Test.** `tests/system/sources/head_that_loses_packets_gives_way.py`, and `Packets.AStreamIsLossyForAWhileAfterMoreThanOneInAHundredWereLost`.

**Cost.** With a standby, a feed is 1.5 s late while it is lossy. For a smaller loss see [369](369-lone-packet-at-the-head.md).

**Found by** its author, while fixing 151.
