# 2700: A receiver that a user started flagged what another held

Two receivers that are started by hand both wrote to the log, and each flagged its own gaps of under half a second at once. The faster one's flags won, and the other dropped the true samples.

**Fix.** Neither writes. [Both volunteer](../observatory/volunteers.md), and the head alone flags.

**Test.** `tests/system/sources/receivers_started_by_hand_flag_nothing_that_another_holds.py` and `tests/sim/failover/volunteers_test.cpp`
