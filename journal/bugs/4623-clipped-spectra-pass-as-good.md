# 4623: Spectra that the antenna had clipped passed as good

**Kind.** Wrong answer, found by a trial.

**How it showed.** With a lower gain, every flux was a fifth too low, and nothing was flagged.

**Cause.** A value was judged only after its gain.

**Fix.** A value with a part at ±127 is saturated, so it is counted, and `ms` flags its channel. Unlike a voltage, it spoils no other channel. It is the parameter `flag_limits`, which `correlator` writes, so that a stored graph keeps its bits.

**What is left.** Spectra of 4 bits are logged well within those limits, so their clipping is not seen.

**Test.** `next_run_test.cpp`.
