# 708: A run that was given fewer rounds while it computed lost output never ended

It stayed `running`, and `read` hung.

**Cause.** Its nodes stopped at the new last round, and it was not done until all lost rounds were back.

**Fix.** Only those before the last round count. The rest are computed once it is done, as in any run that has ended.

**Test.** `tests/system/logs/run_ends_at_a_lower_last_round.py`.

**Found by** an independent tester of the log.
