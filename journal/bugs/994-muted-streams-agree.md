# 994: a sender's other polarisation stood in for the feed's, after both had been muted

**Cause.** Two streams of zeros were taken for one that comes by two paths.

**Fix.** Packets whose values are all alike prove no agreement.

**Test.** `radio/tests/system/packets/muted_streams_are_kept_apart.py`, which was seen to fail without the fix. The samples in those of 932, 987 and 991 are no longer all alike.

**Found by** an independent checker, who attacked the fix of 992.
