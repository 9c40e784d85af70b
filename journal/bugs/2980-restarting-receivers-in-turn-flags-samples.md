# 2980: Restarting the receivers in turn flagged samples

**Seen** once in `week_loses_no_sample.py`, and again in 1 of 8 runs of a variant that restarts `tidelock receivers` 32 times. Both times 0.38 s of one antenna were flags.

**Cause.** It is [2981](2981-a-returning-head-flags-part-of-a-second.md). Three machines heard. The coordinator closed one, listed it again within a second, and closed another in its place.
The first one's process was still on its way out, but status gave it with its pid, as hearing. So the antenna seemed to have two receivers, and the operator restarted the only true one. Both ended at the same whole second.

**Fix.** That of 2981: a receiver that has been told to end gives no pid, and neither the coordinator nor `standby` counts on it. Its tests cover this.

**Wrong guesses.** That a new receiver drops the second that it holds back, and that the script should have waited for `standby`. In the trace, `standby` named the very receiver that was ending.
