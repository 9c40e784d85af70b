# 1443: A replay of a span through the run's own graph gives other bytes if a bound has been raised

All 1,000 rounds differ from the run's, with exit code 0. Only the words `from new stages` hint at it. With another rate or placement the bytes are the run's. A run cannot be resumed with a raised bound either: it is called another graph. Unlike bug 1230, this takes only one link.

**Promise.** Promise 1: neither "the placement, the rate, the pacing or the bounds" change the output for a round. docs/sizing.md lets a bound be raised freely. The small print of docs/audits.md, "No checkpoint fits any other graph", falls short of that.

**Cause.** `meaning_but_for_code` leaves out the rate and the machines, but not the bounds. So `checkpoints_fit` is false, and the stages start new just before the span.

**Fix.** Checkpoints fit if the cuts have the same shape, whatever the bounds. If they have not, the replay takes the run's bounds, and says so.

**Cost.** Such a replay has the speed and the memory of the run's bounds. A run is still resumed only with the bounds that it began with.

**Test.** `tests/system/archives/replay_with_a_raised_bound_gives_the_runs_bytes.py`.

**Found by** a tester of the operator's tools.
