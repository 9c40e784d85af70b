# 4201: `switch` during a reboot ended the old runs at once

**Kind.** Lost samples and integrations, with exit 0. Found by a trial.

**Cause.** A feed that was closed for five seconds made the command stop the old runs, whatever `--at` said. `--give-up` had since replaced that guess, but with a later time it left the same gap.

**Fix.** `--give-up` is refused for a later time while a feed waits, and excuses only the feeds that are closed. See [the rule](../observatory/going-over-to-the-next-run.md#proving-the-handover).

**Test.** `GivingUpIsRefusedForALaterTime` in `tests/sim/runs/switch_test.cpp`.
