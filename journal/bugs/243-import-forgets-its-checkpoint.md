# 243: a short import of a graph with no feed often could not be audited

With no feed, nothing kept the run from starting at round 0. It could end before the archive's checkpoint had arrived, which was then struck from those that it retains, for good.

An import now waits for that checkpoint before its first generation, as one with a feed does. Whenever the machines have a run's first checkpoint whole, it is retained, even if it came late.

Test: `tests/system/archives/import_with_no_feed_keeps_its_checkpoint.py`, which imports 15 times; about every other one failed.

**Found by** the review that listed the known bugs at c29404f.
