# 260: stamps that jumped ahead were believed after a delay

Packets were logged 2 s late at full weight, and true ones were then dropped as stale.

**Cause.** A packet after a gap waited until the receiver's clock had caught up with it.

**Fix.** It is judged by when it arrived, against the packet that came soonest (see [508](508-true-stream-refused.md)), with a quarter of a second for jitter.
Stamps that have been refused stay refused, so that they do not grow into the allowance for drift.

**Test.** `radio/tests/system/packets/stamps_that_jump_ahead_are_left_out.py`, and `Packets.StampsThatHaveJumpedAheadAreNotBelievedHoweverLongTheyLast`.

**Cost.** If the new stamps are the right ones, and are not the host's UTC, the receiver has to be restarted. A smaller step cannot be told from jitter.

**Found by** the review that listed the known bugs at c29404f.
