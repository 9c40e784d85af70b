# 989: `receive --pcap` exited 0 after SIGTERM, with most of its capture unlogged

**Cause.** The fix of 923 took a signal for the capture's end.

**Fix.** It exits 1, and names the next round.

**Test.** `radio/tests/system/captures/interrupted_capture_fails.py`, which its finder saw fail without the fix.

**Found by** an independent tester, who attacked the fix of 923.
