# 951: one stray from the future made a capture that was logged already exit 2

**Cause.** The fixes of 779 and 787 took it for samples that had been left out.

**Fix.** Up to eight packets that are `early` do not count.

**Test.** `radio/tests/system/captures/logged_capture_succeeds_despite_a_stray.py`, which its finder saw fail without the fix.

**Found by** an independent tester, who attacked the fix of 787.
