# 949: with the feed at `--until`, a capture that it lacked exited 0

**Cause.** No packet was read.

**Fix.** The capture is read, and looked up in the feed as in 787.

**Test.** `radio/tests/system/captures/unlogged_capture_fails_with_until.py`, which its finder saw fail without the fix.

**Found by** an independent tester, who attacked the fix of 787.
