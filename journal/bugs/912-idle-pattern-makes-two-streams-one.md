# 912: a sender's other polarisation stood in for the feed's, after both had sent one idle pattern

**Cause.** The fix of 994 took any packet with two different bytes for samples of the sky.

**Fix.** A packet that repeats a pattern proves no agreement. Two streams that have sent the same longer pattern cannot be told from one stream by two paths, until they are heard to differ.

**Test.** `radio/tests/system/packets/idle_pattern_does_not_join_two_streams.py`, which was seen to fail without the fix.

**Found by** an independent tester, who attacked the fix of 994.
