# 886: An export of a run with no record in its retained rounds did not name those that it left out

**Cause.** The fix of 818 compared its start with the next record that was due, which lay beyond the run's end.

**Fix.** If it starts before any record, it names the retained rounds before its start.

**Test.** `tests/system/archives/export_names_rounds_lost_with_a_retained_checkpoint.py`, which was seen to fail without the fix.

**Found by** an independent tester, who attacked the fix of 818.
