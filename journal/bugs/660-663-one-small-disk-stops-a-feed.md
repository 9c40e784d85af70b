# 660, 663: One small disk stopped a feed that was ahead of its graph

The other machines had plenty of room. A receiver that was held back so lost samples.

**Cause.** A feed's [limit](bug-585-retain-comes-too-late.md) went by its fullest member. That disk then never filled, and so was never replaced.

**Fix.** A member counts as having the room of the second roomiest machine, or the third among five or more, if that is more than its own.

**Tests.** `tests/bugs/660_*.py` and `tests/bugs/663_*.py`.

**Found by** an independent tester of the log, who attacked the fix of 585.
