# 835: a majority of senders that were cut off just after flags of their own were flagged

**Cause.** The fix of [800](800-attendant-forgets-the-dead.md) took any last round of flags for an earlier attendant's.

**Fix.** It must also have been counted as flagged for want of samples, or be this attendant's own.

**Test.** `radio/tests/system/attendant/majority_that_paused_on_flags_is_not_flagged.py`.

**Found by** an independent tester, who attacked the fix of 800.
