# 991: after a stream had been turned to another address, its sender's other polarisation was mixed in

**Cause.** The fix of 931 followed a turned stream, but compared others only with the first address, which was silent.

**Fix.** That of [992](992-other-polarisation-in-a-long-silence.md). And a packet of a stream that has agreed takes the place of one that has not.

**Test.** `radio/tests/system/packets/other_polarisation_is_left_out_after_a_turn.py`, which its finder saw fail without the fix. Its stream now goes to both addresses for a moment before the turn.

**Found by** an independent checker, who attacked the fix of 931.
