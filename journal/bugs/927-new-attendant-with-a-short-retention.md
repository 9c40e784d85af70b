# 927: a new attendant flagged a paused majority, if their earlier rounds had been trimmed

**Cause.** As in [988](988-new-attendant-after-invalid-frames.md), it could only guess.

**Fix.** That of 988.

**Test.** `radio/tests/system/attendant/trimmed_samples_do_not_pass_for_flags.py`, which its finder saw fail without the fix.

**Found by** an independent tester, who attacked the fix of 917.
