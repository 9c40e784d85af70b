# 2033: Lone packets are not fetched from the standby's spool

**Found by** a tester of the fix of [1965](1965-feed-that-waits-loses-the-sky.md), before that was released.

**How it showed.** Two receivers kept a waiting feed's samples, and each missed different packets. Nearly all of the head's were flagged.

**Cause.** A gap was waited for only within 1.5 s of being seen, and with no head nobody could be asked.

**Fix.** A gap from a wait is waited for when the log gets there. A receiver that had packets during the wait is not taken for deaf just after it.

**Cost.** Catching up pauses for each answer. After three that do not come, no more are waited for.

**Test.** `tests/system/sources/lone_packets_are_mended_after_a_wait.py`.
