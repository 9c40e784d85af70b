# 340: of three resumptions, the shorter retention could win

One history was resumed with a long `--retain`, and another twice with short ones. If the first two versions met before the third, the third's retention stood, though it
had never heard of the long one. It was found by reading.

**Cause.** A plan remembered only its latest submission. The third knew of that, and so passed for having replaced the merged retention too.

**Fix.** A plan keeps the retention of every submission that no later one knew of (`Plan::retentions`), as it keeps pins, and the longest stands.

**Test.** `TheLongestOfRivalRetentionsStandsInWhateverOrderTheyMeet` in tests/unit/cluster/reconcile_test.cpp.

**Cost.** The plan's encoding has changed.

**Found by** the review that listed the known bugs at c29404f, as a suspicion.
