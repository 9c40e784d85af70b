# 987: one stream that was sent to two addresses, or turned to another, was flagged

**Cause.** The first fix of 918 took every destination for a stream of its own.

**Fix.** They count as one until their samples are seen to differ. What was sent elsewhere waits for `--patience`, to be compared, and stands in only for what does not come.

**Test.** `tests/bugs/987_*.py`, which its finder saw fail without the fix.

**Found by** an independent tester, who attacked the fix of 918.
