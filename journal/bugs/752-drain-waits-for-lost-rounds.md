# 752: a drain waited for ever for a round that was lost

**How it showed.** One round had decayed on every disk. `drain` of one of them said "still needed" without end.

**Cause.** A log that has lost rounds never has its full redundancy, so none of its holders is released.

**Fix.** That is kept, since a damaged record, or a shard, may be all that is left of those rounds. But `drain` now exits with 1, names them, and says what can be done.

**Test.** `tests/system/logs/drain_ends_despite_one_lost_round.py`, which was seen to fail without the fix.

**Cost.** Such a machine is still not released until the run is deleted. It can be stopped and forgotten.

**Found by** an independent tester of the operator's tools.
