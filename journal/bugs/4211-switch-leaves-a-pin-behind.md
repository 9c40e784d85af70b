# 4211: `switch` left a pin on rounds to come behind

**Kind.** Pinned rounds were trimmed. Found by a trial.

**Cause.** The next run got the retention, and no pin.

**Fix.** Each pin that reaches beyond the old run's end is made on the next one, for the same input, before the old one ends. An exporter's pin is not, since nothing would ever move it; the command says to start another exporter.

**Test.** `APinOnRoundsToComeGoesToTheNextRun` in `tests/sim/runs/switch_test.cpp`.
