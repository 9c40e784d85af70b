# 660, 663: One small disk stopped a feed that was ahead of its graph

The other machines had plenty of room. A receiver that was held back so lost samples.

**Cause.** A feed's [limit](585-retain-comes-too-late.md) went by its fullest member. That disk then never filled, and so was never replaced.

**Fix.** A member counts as having the room of the second roomiest machine, or the third among five or more, if that is more than its own.

**Tests.** `tests/system/disks/feed_goes_on_past_one_small_disk.py` and `tests/system/disks/live_antenna_survives_one_small_disk.py`.

**Found by** an independent tester of the log, who attacked the fix of 585.
