# 952: a capture whose clock was ahead had stamps that jumped believed

**Cause.** The fix of [786](786-capture-is-dropped-after-an-outage.md) let the capture's clock vouch for them.

**Fix.** That is undone.

**Test.** `radio/tests/system/captures/stamps_that_jump_are_left_out.py`, which its finder saw fail without the fix.

**Found by** an independent tester, who attacked the fix of 786.
