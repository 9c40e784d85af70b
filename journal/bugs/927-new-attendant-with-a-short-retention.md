# 927: a new attendant flagged a paused majority, if their earlier rounds had been trimmed

**Cause.** As in [988](bug-988-new-attendant-after-invalid-frames.md), it could only guess.

**Fix.** That of 988.

**Test.** `tests/bugs/927_*.py`, which its finder saw fail without the fix.

**Found by** an independent tester, who attacked the fix of 917.
