# 1720: A short capture of a slightly higher rate is logged stretched

**How it showed.** Two seconds of 128 frames each are given to a feed of 125. The last three of each second are left out as malformed, the rest are logged at the wrong times, and `receive` exits 0. 5a247431 does the same.

**Cause.** Since the fix of 1696, a few frames beyond a second's end pass for strays, and the next second then counts as proof of the rate. That is what is left of 1623.

**Fix.** A second that counts on bears no rate out, however few frames it adds. So the first packets wait for the next second, live too, and a capture in which no second ends where it should is refused with exit code 2.
Frames for which the stream [has left room](1696-two-bad-frame-numbers-cost-sound-packets.md) are not counted. A capture that begins well, and then has two such seconds in a row, exits 1 and names the round.

**Cost.** A capture of two seconds or less whose first has a few frames too many is refused, even if its rate is right.

**Test.** `radio/tests/system/captures/short_capture_of_a_slightly_higher_rate_is_refused.py`, and `PacketRates.*`.

**Found by** a reader of the fixes.
