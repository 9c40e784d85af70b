# 4103: One channel's validity stood for all

**Symptom.** On a board, a channel that EDV 4 marked invalid was logged, and if it was channel 0, all were flagged.

**Cause.** The mask was read once, for `--channel`.

**Fix.** Each channel goes by its own bit. A packet counts as `invalid` only if all are.

**Test.** `radio/tests/unit/boards_test.cpp`, `EachChannelIsAsValidAsItsOwnBitSays`.

**Found by** a trial.
