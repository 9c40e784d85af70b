# 787: `receive` exited 0 for a capture of which the feed had no sample

**Cause.** Any packet before the feed's end passed for one that had been logged.

**Fix.** A capture that lies wholly before round 0 is exit 2. Of any other that adds nothing, the first and last samples are looked up in the feed, and flags there are exit 1.

**Test.** `radio/tests/system/captures/unlogged_capture_fails.py`, which was seen to fail without the fix.

**Found by** an independent tester of the clients and connectors.
