# 861: Output that one original disk brings back counts as saved before it has a second copy

**Open.** A backup of everything has been started, and then an original disk returns whose last rounds of an output no other ever had: they count as saved at once, and their bytes are right. Wait for a clean status, which names them until they have been copied.

That falls short of B2 in the list of promises.

**Cause.** [757](757-late-boot-and-one-original.md) adds all that such a disk has to the output, since it cannot tell which of it was saved. The copy follows.

**Why it is open.** A machine copies only rounds that the plan has in a log, and those count as saved. To copy first takes a new kind of entry in the plan, which recoveries would have to merge. And while no second disk had room,
rounds that really were saved could not be read. That has not been built. To leave them out instead is 757, which lost saved rounds.

**Test.** `tests/system/recovery/returning_disks_output_is_saved_once_copied.py`, which is expected to fail.

**Found by** a developer, who read the fix of 757.
