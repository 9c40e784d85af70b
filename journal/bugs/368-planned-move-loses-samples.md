# 368: a drain, or a head's going home, lost samples if the feed had no standby

**Cause.** The receiver was killed before the next was started, though nothing had failed.

**Fix.** A source that says how warm it is, as `receive` does, gets a standby for as long as its head is to move. If that one fails, the head moves at once, as before.

**Test.** `tests/system/sources/planned_move_loses_no_sample.py`, also with a command that cannot run twice.

**Cost.** A second receiver for a moment, and a drain waits for it.

**Found by** its author, while fixing 153.
