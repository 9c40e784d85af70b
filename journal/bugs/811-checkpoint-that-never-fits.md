# 811: A run whose checkpoint did not fit its disks stood for good

Its output would have fitted.

**Cause.** The first fix of [747](bug-747-output-takes-the-checkpoints-room.md) stopped the output until the checkpoint was on disk.

**Fix.** It is only slowed.

**Test.** `tests/bugs/811_*.py`.

**Found by** an independent tester, who attacked the fix of 747.
