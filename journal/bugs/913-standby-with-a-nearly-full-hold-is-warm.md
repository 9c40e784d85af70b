# 913: A standby that was cut off from the head was called warm until its hold was full

If the head died just then, the samples of the failover were flagged.

**Cause.** The fix of [789](bug-789-cut-off-standby-stays-warm.md) had it say that it is cold only once it had dropped samples.

**Fix.** It says so once its hold is half full, if it has not learnt the log's end for 2 s.

**Test.** `tests/bugs/913_*.py`, which its finder saw fail without the fix.

**Found by** an independent tester, who attacked the fix of 789.
