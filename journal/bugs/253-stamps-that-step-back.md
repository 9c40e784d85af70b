# 253: stamps that stepped back were dropped without a word

MeerKAT's turned stale by themselves after 22.8 hours.

**Cause.** `stale` was not among the counts that are reported, nor `before` and `foreign` once a packet had been taken. Stamps of 48 bits were unwrapped about round 0.

**Fix.** `stale` is always reported, and the other two in any second with nothing taken. Stamps are unwrapped about where the stream is.

**Test.** `radio/tests/system/packets/dropped_stream_is_reported.py`, and `Spead.AndAreFollowedThroughEveryWrap`.

**Found by** the review that listed the known bugs at c29404f.
