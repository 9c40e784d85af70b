# 4303: `switch` went over to a recording that had no receiver

**Kind.** Lost samples, with exit 0. Found by a trial.

**Cause.** A feed for which the next graph named no source was not awaited.

**Fix.** Every shared feed is awaited, whoever sends it. See [the rule](../observatory/going-over-to-the-next-run.md#proving-the-handover). It costs users with senders of their own a step: they must start those for the next run while the command waits.

**Test.** `TheOldRecordingGoesOnIfTheNextHasNoSourceForAnAntenna` in `tests/sim/runs/switch_test.cpp`.
