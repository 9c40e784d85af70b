# 740: A deletion in a restored backup still erased what only the originals had

[582](582-deletion-on-a-backup.md) held only if the original had been cut off in mid-run, had a feed, and the backup had sealed it. Otherwise the original disks erased all of their rounds, with no message.

**Cause.** A tombstone's ends were compared only with a tail that was still open. It kept none of an output, and none of a tail that could not be sealed.

**Fix.** They are compared with another history's sealed segments too. It keeps those of outputs, and for a tail that is unsealed, how far the restarted members' disks go at the deletion.

**Test.** `tests/system/recovery/deletion_in_a_backup_spares_a_finished_original.py`, in four cases.

**Cost.** Outputs share the room for ends in a tombstone. The deletion of a run with an unsealed tail waits up to 2 s for its members' word.

**Found by** an independent tester, who attacked the fix of 582.
