# 1234: Bytes that were no samples were logged from a damaged VDIF frame

**How it showed.** A frame that lacked under 16 bytes, or was cut off before zeros or rubbish, or had a fill pattern in its middle, was logged unflagged.

**Cause.** A frame was handed on before anything showed where it ended, and only its two ends were searched for the pattern.

**Fix.** A frame is whole only if the end of the input follows it, or something like a header, or a pattern that it does not itself end with. The pattern is searched for throughout.

**A wrong start.** Always to wait for the next header would keep a live pipe's last frame for as long as its antenna is silent, and it would be flagged meanwhile. A writer that stops just at a frame's end has written a whole one.

**What no reader can see.** VDIF has no checksum, so bytes that are overwritten within a frame, by anything but the fill pattern, are samples like any others.

**Cost.** Rubbish between two whole frames costs the first of them, since the same bytes would be there had it been cut short. A frame waits for the next header, or for a pause of 0.2 s just at its end. Each payload is read once more.

**Test.** `Vdif.BytesThatAreNoSamplesAreFlaggedWhereverTheyBegin`.

**Found by** the review that listed the known bugs at 5a247431.
