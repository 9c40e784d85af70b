# 724: Python's `Feed.acked` counted rounds that nobody had acknowledged

**How it showed.** On a feed of 100 rounds, `open_feed(start=5000).acked` was 5000.

**Cause.** The count began at `start`, before the head had accepted that.

**Fix.** A feed that is opened beyond round 0 waits for the head's word, and raises if there would be a gap.

**Test.** `tests/system/cli/python_feed_counts_only_acknowledged_rounds.py`. Only its tester saw it fail.

**Cost.** One more exchange with the head for each such `feed` or `open_feed`.

**Found by** an independent tester of the correlator's tools.
