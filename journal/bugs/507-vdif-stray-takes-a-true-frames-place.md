# 507: a VDIF frame with a damaged stamp took a true frame's place

One flipped bit had it logged 2 s late at full weight, or had flags logged beyond the recording's end.

**Cause.** A frame from the future was kept for any length of time.

**Fix.** It is dropped once 64 earlier frames have followed it, or at the end if any has and it is that far ahead.
Two waiting frames, or packets, with one stamp and other samples are both flagged.

**Test.** `radio/tests/system/vdif/stray_takes_no_true_frames_place.py`, and `Packets.TwoWithOneStampAndOtherSamplesAreBothLeftOut`.

**Cost.** A damaged stamp on the very last frame cannot be told from a gap.

**Found by** an independent tester of the sources.
