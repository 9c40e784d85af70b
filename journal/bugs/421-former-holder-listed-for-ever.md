# 421: a former holder was listed and struck off again for ever

Some rounds of a coded feed had too few shards left. From then on the coordinator wrote a new plan every few milliseconds, and every machine saved each.

**Cause.** A former holder is listed again if it has any of the rounds that cannot be read. This one had a shard that another machine had in full, so it
added nothing, and the next step struck it off for that reason.

**Fix.** A former holder that would be struck off is not listed.

**Test.** `AFormerHolderOfAShardThatAnotherHasInFullDoesNotKeepThePlanChanging` in tests/sim/logs/redundancy_test.cpp.

**Found by** the simulator, seed 1831, which ran for minutes.
