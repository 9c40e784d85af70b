# 250: a replay with a re-sorted layout corrected the wrong antenna

**Cause.** The numbering was compared only if a correction had come before the span's checkpoint, and never from round 0.

**Fix.** It is always compared, by the node that each filter bank's voltages come from, and the replay is refused if an antenna or a number has changed hands.

**Test.** `radio/tests/system/correlator/replay_corrects_the_right_antenna.py`.

**Cost.** A run with a control feed cannot be replayed with a re-sorted layout, even if it had no orders.

**Found by** the review that listed the known bugs at c29404f.
