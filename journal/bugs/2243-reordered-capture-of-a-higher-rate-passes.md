# 2243: A slightly higher rate passes if the packets are out of order

**How it showed.** Six seconds of 126 frames each, with each pair of packets swapped, are given to a feed of 125. The last frame of each second is counted as malformed, the rest are logged at the wrong times, and `receive` exits 0.
It is what is left of 1720.

**Promise.** B5: output is never wrong.

**Cause.** `VdifRateCheck::see` counts a frame beyond the second's end only if it comes straight after the frame before it.

**Fix.** A second counts on if it has such a frame at all, whenever that comes: [the proof of a rate](../observatory/proven-streams.md).

**Test.** `radio/tests/system/captures/reordered_capture_of_a_higher_rate_is_refused.py`.

**Found by** a tester of the operators' tools.
