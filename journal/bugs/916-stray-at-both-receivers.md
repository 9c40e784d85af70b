# 916: one stray packet before the digitiser began barred the true station at every receiver

**Cause.** The first packet that was taken fixed a receiver's stream for good.

**Fix.** One packet that nothing follows for half a second fixes nothing. For more, see [986](986-stray-burst-bars-the-station.md).

**Test.** `tests/system/sources/stray_at_both_receivers_spares_the_true_station.py`, which was seen to fail without the fix.

**Cost.** Its samples stay in the log, since a receiver without `--station` cannot know better when it comes.

**Found by** an independent tester, who attacked the fix of 880.
