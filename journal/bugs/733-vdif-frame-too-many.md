# 733: a VDIF frame too many, stamped under 64 ahead, took a true frame's place

**Cause.** It was given out as soon as the stream came up to it, one frame before the true one arrived.

**Fix.** A frame that has come too soon waits for one beyond it. So the two meet, and are both flagged.

**Test.** `radio/tests/system/vdif/stray_that_leaves_no_gap_is_left_out.py`.

**Found by** an independent tester of the clients and connectors.
