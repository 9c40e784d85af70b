# 733: a VDIF frame too many, stamped under 64 ahead, took a true frame's place

**Cause.** It was given out as soon as the stream came up to it, one frame before the true one arrived.

**Fix.** A frame that has come too soon waits for one beyond it. So the two meet, and are both flagged.

**Test.** `tests/bugs/733_*.py`.

**Found by** an independent tester of the clients and connectors.
