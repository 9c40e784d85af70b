# 300: Two old disks ended a feed while the third machine was booting

Of five machines two were down, so a feed was on three whole copies. After a power cut two of those were old, and the third was slow to boot. The feed reopened short.

**Cause.** An absent member used up one of the two losses that the seal allows for. Where every member syncs each round one denial is a veto, so two old disks were enough.

**Fix.** There an absent member uses up nothing. Wider codes followed in [586](586-absent-member-uses-up-a-loss.md).

**Tests.** `tests/system/recovery/input_survives_two_old_disks_and_a_slow_boot.py`, and `SealHistories.ThreeWholeCopiesOutlastTwoOldDisksThoughTheThirdIsAway`.

**Cost.** Such a feed waits for an absent member if the other two have restarted, as any mirror of three does.

**Found by** an independent tester of the log, who attacked the fix of 320.
