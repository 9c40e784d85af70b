# 1926: A wrong sample rate passes for a whole night

**Open.** A VDIF stream of half the feed's rate is dealt out over two addresses. All of it is logged, squeezed into the first half of each second, and `receive` exits 0. At twice the rate it is logged stretched, though the exit code is not 0.
Half the rate also passes on one address, and in `tidelock vdif`, if each second's first frame is invalid. And a sound stream of 125 frames a second passes for one of 128, as 40 MHz would for the default 40.96.

**Promise.** O9 and C9: samples are logged in the round of their stamp, and those of another rate are malformed (docs/digitisers.md).

**Cause.** There is a `VdifRateCheck` for each destination, so none sees two frames in a row. It counts a short second only if frame 0 comes next. And `is_near_the_end` allows a tenth, even if every second ends at the very same number. This remains of [1235](1235-half-the-rate-is-squeezed.md) and [1623](1623-twice-the-rate-is-stretched.md).

**Test.** `radio/tests/system/captures/wrong_rate_is_refused_however_the_frames_come.py`

**Found by** a tester of the clients and connectors.
