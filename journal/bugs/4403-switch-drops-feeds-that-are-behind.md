# 4403: `switch` dropped the samples of feeds that were behind

**Kind.** Lost samples, with exit 0. Found by a trial.

**Cause.** The old recording was stopped once its longest feed had reached the time.

**Fix.** An earlier change had made it wait for each feed that the cluster supplies. Now it waits for those of other senders too, and for whole rounds in the receivers of a silent one. See [the rule](../observatory/going-over-to-the-next-run.md#proving-the-handover).

**Test.** `TheOldRecordingGetsAFeedThatIsBehindUpToTheSeam` in `tests/sim/runs/switch_test.cpp`.
