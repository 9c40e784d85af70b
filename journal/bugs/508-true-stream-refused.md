# 508: a true stream was refused for good after a queue was lost

Packets had been 0.6 s late for 25 s, and were then on time. It came from the fix of [260](260-stamps-that-jump-ahead.md).

**Cause.** The least delay was forgotten after 20 s, and UTC was heeded only at the start.

**Fix.** The least delay is forgotten only as fast as clocks can drift, a millisecond a second. Stamps within a quarter of a second of the host's UTC never count as a jump.
A stream that is outrunning the clock, as in a capture with bunched times, may jump by up to `--hold`, as before.

**Test.** `radio/tests/system/packets/true_stream_is_taken_after_a_queue_is_flushed.py`, and the three `Packets.Nor*` that follow `ALossInABurstThatWasHeldUpIsNoJump`.

**Found by** an independent tester of the sources.
