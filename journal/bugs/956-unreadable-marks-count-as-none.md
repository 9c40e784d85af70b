# 956: A file of marks that could not be read counted as having none

After a power cut, with a coded feed's head away and two old disks, a read error on a third machine's `witnessed` let the feed reopen short, and take other bytes.

**Cause.** A file that was damaged, or unreadable for a moment, was taken for an empty one, and the next mark replaced it. See [586](586-absent-member-uses-up-a-loss.md) for the marks.

**Fix.** Such a file may have had any mark, so the seal waits for the absent member. That is kept in the file, and ends for each feed when the machine has a role in a new epoch. A read that failed is tried again every second.
The file needs no scrub: it is read only at a start, and damage that is found then can now only make a seal more careful.

**Tests.** `AbsentAndOld.CutNothingOffACodedFeedWhoseLastMarkCannotBeRead` and `...IsDamaged`.

**Cost.** A coded feed may wait for an absent member after a power cut, if another's file is damaged.

**Found by** a developer, who read the fix of 586.
