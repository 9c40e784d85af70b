# 5400: one digitiser's invalid frames barred every switch

**Kind.** `switch` always exited 1, with no loss. It came with the fix of [4207](4207-switch-takes-a-dropout-for-death.md), and was found by a trial before that was released.

**Cause.** An antenna was excused only if status called it silent. One whose frames are marked invalid has only flags, but its log keeps up with the others.

**Fix.** It is also excused once all that has been read of five seconds of the old recording is flags. A frame that could not be read counts for nothing. The old recording must still log it up to the seam.

**Test.** `AnAntennaThatSendsOnlyFlagsHoldsNothingUp` in `tests/sim/runs/switch_test.cpp`.
