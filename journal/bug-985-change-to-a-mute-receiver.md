# 985: a change from `receive` to a receiver that says nothing of its warmth lost samples

**Cause.** The first fix of 924 expected the old one to be mute too.

**Fix.** When the old receiver has waited its 30 s, such a standby takes the head from the new one there.

**Test.** `tests/bugs/985_*.py`, which its finder saw fail without the fix.

**Found by** an independent tester, who attacked the fix of 924.
