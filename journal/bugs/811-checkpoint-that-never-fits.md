# 811: A run whose checkpoint did not fit its disks stood for good

Its output would have fitted.

**Cause.** The first fix of [747](747-output-takes-the-checkpoints-room.md) stopped the output until the checkpoint was on disk.

**Fix.** It is only slowed.

**Test.** `tests/system/disks/output_does_not_wait_for_a_checkpoint_that_cannot_fit.py`.

**Found by** an independent tester, who attacked the fix of 747.
