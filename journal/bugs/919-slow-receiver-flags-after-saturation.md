# 919: the slower of two receivers flagged a clean frame after 2 s of saturation

**Cause.** The fix of 834 took any long run of flags at the log's end for the attendant's.

**Fix.** They must also stand in rounds for which this receiver has had samples.

**Test.** `radio/tests/system/packets/slow_receiver_flags_nothing_after_saturation.py`, which was seen to fail without the fix.

**Found by** an independent tester, who attacked the fix of 834.
