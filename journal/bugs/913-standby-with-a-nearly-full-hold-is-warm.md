# 913: A standby that was cut off from the head was called warm until its hold was full

If the head died just then, the samples of the failover were flagged.

**Cause.** The fix of [789](789-cut-off-standby-stays-warm.md) had it say that it is cold only once it had dropped samples.

**Fix.** It says so once its hold is half full, if it has not learnt the log's end for 2 s.

**Test.** `tests/system/sources/standby_with_a_nearly_full_hold_is_not_warm.py`, which its finder saw fail without the fix.

**Found by** an independent tester, who attacked the fix of 789.
