# 830: another station's clipping had a feed's own samples flagged

**Cause.** The fix of [726](726-clipping-in-many-channels.md) counted the clipped values of all packets together, before the foreign ones were left out.

**Fix.** It counts for each sender and station.

**Test.** `radio/tests/system/packets/foreign_clipping_flags_nothing.py`.

**Found by** an independent tester, who attacked the fix of 726.
