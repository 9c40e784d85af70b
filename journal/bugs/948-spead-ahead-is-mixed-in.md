# 948: A second SPEAD stream with the same digitiser's number is logged for a moment, if it is ahead

**Symptom.** One host sends another stream with the feed's digitiser's number to another port or group, more than `--patience` ahead: its heaps are logged for a few times that lead. Give `--port`, or a number or group of its own.

**Cause.** Until the feed's own heaps for that time have come, it looks like one stream that is dealt out, or has been turned, to another address.

**What was tried.** [782](782-spead-of-two-ports-is-mixed.md) bars it once it has been seen to differ, where all of it used to be logged. To refuse it before that, as for VDIF, would lose every stream that is dealt out or turned.

**Fix.** Now [a stream is declared](../observatory/declared-streams.md). The capture is refused until it is told which.

**Test.** `radio/tests/system/packets/spead_ahead_is_not_mixed_in.py`.

**Found by** an independent tester, who attacked the fix of 782.
