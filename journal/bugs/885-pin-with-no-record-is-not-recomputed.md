# 885: Pinned output that lost every copy was not computed again, if the pin had no record

**Cause.** Since 822 such a pin keeps one of the run's own checkpoints, but a rewind did not know that it could start there.

**Fix.** It does.

**Test.** `tests/system/archives/pinned_output_is_computed_from_a_retained_checkpoint.py`, which was seen to fail without the fix.

**Found by** an independent tester, who attacked the fix of 822.
