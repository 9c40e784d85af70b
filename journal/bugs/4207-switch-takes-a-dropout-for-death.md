# 4207: `switch` took a dropout for a dead antenna

**Kind.** Lost samples, with exit 0. Found by a trial.

**Cause.** A second's worth of flags in the old recording excused an antenna for good, and nothing was checked again before the stop.

**Fix.** An antenna is excused only while the old recording has had no sample of it since the command began. See [the rule](../observatory/going-over-to-the-next-run.md#proving-the-handover).

**Test.** `ADropoutDoesNotExcuseAnAntenna` and `AnAntennaThatComesBackBeforeTheSeamMustBeHeard` in `tests/sim/runs/switch_test.cpp`.
