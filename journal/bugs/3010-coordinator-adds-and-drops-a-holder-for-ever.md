# 3010: The coordinator adds and drops a holder without end

**Kind.** Hang. Open.

**Seen** in `tidelock_sim --split --seed 370737825`, one of 50 fresh seeds of that mode. After two histories of a host meet, two halted guests' outputs gain a fourth copy of an old stretch and lose it again.
There is a new map every 2 ms, so the seed does not end, and its bytes are not judged.

**Likely cause,** by reading. `SegmentSteering::steer` lists the tail's head for rounds that are to be computed again, and its next pass strikes that off as needless. A halted guest never computes them. The head should stay listed while those rounds overlap the segment.
