# 856: A coded feed waited for absent members, over a last batch that could not have been acknowledged

Three of its five members lost their power at once. One of the two that were left had a batch more than the other, too little to decode. The feed stayed closed until they were back, though three machines were up.

**Cause.** Where no [mark](586-absent-member-uses-up-a-loss.md) covers a round, it needed every member, and one true denial shows that it was not acknowledged. The seal still asked for two, since heads of wire version 8 made no marks.

**Fix.** If it would otherwise wait, the seal takes the one denial of a process that has run since the epoch opened. Such a process shows that the head was of this version.
A round under a mark was on `w` disks, and may have been acknowledged. If too few of them are up, that input is not to be had, and the feed still waits. The record of that night does not say which it was.

**Tests.** `AbsentAndOld.ACodedFeedGoesOnWithTwoOfItsFiveMembersIfNoMarkCoversItsLastBatch`, which was seen to fail without the fix. `SealHistories` holds the new rule against every small history. The Promela model does not have it.

**Found by** the promise check (`depleted`, seed 66754).
