# 923: `receive --pcap` exited 0 with most of its capture unlogged

**Cause.** It returned 0 whenever the run had been stopped, as a live receiver should.

**Fix.** With a capture it exits 1, and names the next round, unless all has been logged or the run has all its rounds.

**Test.** `radio/tests/system/captures/half_logged_capture_fails.py`, which was seen to fail without the fix.

**Found by** an independent tester of the clients and connectors.
