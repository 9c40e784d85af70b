# 1720: A short capture of a slightly higher rate is logged stretched

**Open.** Two seconds of 128 frames each are given to a feed of 125. The last three of each second are left out as malformed, the rest are logged at the wrong times, and `receive` exits 0. 5a247431 does the same.

**Cause.** Since the fix of 1696, a few frames beyond a second's end pass for strays, and the next second then counts as proof of the rate. That is what is left of 1623. An excess that is unresolved at a capture's end needs a verdict. No fix has been tried.

**Test.** `radio/tests/system/captures/short_capture_of_a_slightly_higher_rate_is_refused.py`

**Found by** a reader of the fixes.
