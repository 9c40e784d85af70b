# 861: Output that one original disk brings back counts as saved before it has a second copy

A backup of everything had been started, and then an original disk returned whose last rounds of an output no other ever had. They counted as saved at once, and readers were given them. Their bytes were right.

**Cause.** [757](757-late-boot-and-one-original.md) added all that such a disk has to the output, since it cannot tell which of it was saved. The copy followed.
We took this for a matter of backups only. But any tail that is abandoned and whose head returns goes the same way, and [five seeds](../testing/fourteen-seeds.md) broke promise 2 like that.

**Fix.** Such rounds wait in `LogLayout::returned`. Machines copy them urgently, and they join the output once two disks have them. Meanwhile the output's end is unknown, so no plain `read` ends short of them.
If the disk goes first, they are computed again. A recovery need not merge the entry, as we had feared: it drops it, and the disk offers the rounds again.

**Cost.** While no second disk has room, those rounds cannot be read.

**Test.** `tests/system/recovery/returning_disks_output_is_saved_once_copied.py` and `tests/sim/recovery/returned_output_test.cpp`.

**Found by** a developer, who read the fix of 757.
