# 217: the read-only key could move a feed's head, and so rewind a run

**Cause.** A writer that had been refused counted as a sender for as long as its connection was open.

**Fix.** A refused writer is no sender, and does not keep a feed open.

**Test.** `tests/system/security/reader_cannot_move_a_feed.py`.

**Found by** the review that listed the known bugs at c29404f.
