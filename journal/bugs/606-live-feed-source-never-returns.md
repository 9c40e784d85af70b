# 606: `feed` as a source stayed behind the attendant's flags for good

**Cause.** Only a source that prints was reported as catching up.

**Fix.** `feed` tells its agent how far it has got, and counts as heard while that rises.

**Test.** `radio/tests/system/attendant/live_feed_source_returns.py`.

**Found by** an independent tester, who attacked the fix of 501.
