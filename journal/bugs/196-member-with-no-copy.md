# 196: A member that had received nothing counted as a copy

The path to one member dropped large packets. It had no byte of either log, and status was clean for as long as the head could queue for it.

**Cause.** To allow for a report that is a moment old, a member of an open tail was credited with every round beyond what it had synced, however long it had stood still.

**Fix.** The head reports what it had committed a second ago. A member that has not synced that much gets no credit, and status names it.

**Test.** `tests/system/status/member_with_no_copy_is_a_problem.py`.

**Cost.** One more number in a report. Status is not clean while a member's disk is over a second behind.

**Found by** the review that listed the known bugs at c29404f.
