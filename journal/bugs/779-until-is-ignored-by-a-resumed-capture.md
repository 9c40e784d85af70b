# 779: `--until` flagged nothing if all of a capture had been logged already

**Cause.** The closing flags were logged only by a process that had taken a packet.

**Fix.** They are also if the capture has rounds of the feed, and none of its later packets was left out. A capture that lies wholly before round 0 still flags nothing.

**Test.** `radio/tests/system/captures/resumed_capture_obeys_until.py`, which was seen to fail without the fix.

**Found by** an independent tester of the clients and connectors.
