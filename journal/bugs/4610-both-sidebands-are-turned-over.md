# 4610: Both sidebands were turned over

**Symptom.** A board had an upper and a lower sideband. `--sideband lower`, which it asked for, mirrored both.

**Cause.** The decoder had one choice for all threads.

**Fix.** Threads whose headers say upper are spared. See [the rule](../observatory/honoured-or-refused.md), with what lost and the cost.

**Test.** `radio/tests/unit/boards_test.cpp`, `OnlyTheLowerSidebandsAreTurnedOver` and the next.

**Found by** a trial.
