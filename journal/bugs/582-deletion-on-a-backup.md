# 582: Deleting a run from a restored backup also deleted what only the originals had

When the original disks were put back, they erased 3,000 rounds that the backup had never had.

**Cause.** A tombstone knew which epochs had been opened, and not where they had ended. So later rounds of a known epoch counted as seen.

**Fix.** It keeps the feeds' latest ends that rested on the word of disks, as [121](121-original-disks-after-a-backup.md) notes them. A disk that belies one brings the run back, stopped.

**Test.** `tests/system/recovery/deletion_in_a_backup_spares_the_originals.py`.

**Cost.** Up to 256 such ends in a tombstone, or two for each feed. A backup that has been through more power cuts than that is taken for the truth.

**Found by** an independent tester of the log, who attacked the fix of 122.
