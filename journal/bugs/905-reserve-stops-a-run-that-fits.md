# 905: The room that was set aside for checkpoints stopped a run that would have fitted

Its disks had room for two checkpoints, but not for three. It stood for good after the first, also without `--retain`.

**Cause.** The first fix of [963](963-no-checkpoint-on-full-disks.md) kept the logs waiting until room for two more checkpoints was set aside.

**Fix.** That part is undone. Only 2 MiB are set aside, and less on a tiny disk.

**Cost.** [968](968-large-checkpoint-has-no-room-on-full-disks.md) stayed open, until [room was reserved](../recovery/room-is-reserved.md) in a way that leaves the logs half.

**Test.** `tests/system/disks/reserve_spares_a_run_that_fits.py`, which was seen to fail without the fix.

**Found by** an independent tester, who attacked the fix of 963.
