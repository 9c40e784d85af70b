# 817: A small output was trimmed past the last checkpoint, and the run could not be exported

Its checkpoints did not fit the disks.

**Cause.** [747](747-output-takes-the-checkpoints-room.md) let any output do that while its disks counted as full.

**Fix.** Only one that has a whole file's worth to free does.

**Test.** `tests/system/archives/output_trimmed_past_its_checkpoint_is_exported.py`.

**Found by** an independent tester, who attacked the fix of 747.
