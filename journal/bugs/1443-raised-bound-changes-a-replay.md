# 1443: A replay of a span through the run's own graph gives other bytes if a bound has been raised

**Open.** All 1,000 rounds differ from the run's, with exit code 0. Only the words `from new stages` hint at it. With another rate or placement the bytes are the run's. A run cannot be resumed with a raised bound either: it is called another graph. Unlike bug 1230, this takes only one link.

**Promise.** Promise 1: neither "the placement, the rate, the pacing or the bounds" change the output for a round. docs/sizing.md lets a bound be raised freely. The small print of docs/audits.md, "No checkpoint fits any other graph", falls short of that.

**Cause.** `meaning_but_for_code` leaves out the rate and the machines, but not the bounds. So `checkpoints_fit` is false, and the stages start new just before the span. Where a bound does change the shape of a cut, such a replay could start from round 0, or be refused.

**Test.** `tests/system/archives/replay_with_a_raised_bound_gives_the_runs_bytes.py`.

**Found by** a tester of the operator's tools.
