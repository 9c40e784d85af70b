# 1248: Sound VDIF with an odd number of real samples in a frame was called damaged

**How it showed.** 32 channels of 2 bits in 5,000 bytes were refused with exit code 2.

**Cause.** Flags, and turning a sideband over, work on pairs of values, so the header's check demanded an even count.

**Fix.** Both go by a value's position in the feed, and not in its frame.

**Cost.** At the edge of a gap in such a stream, one value more may be flagged, to complete a pair.

**Test.** `Vdif.FramesOfAnOddCountAreTurnedOverAndFlaggedInPairs`.

**Found by** the review that listed the known bugs at 5a247431.
