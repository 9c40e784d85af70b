# 998: A capture that is given again may log its sender's other stream

**Symptom.** A capture has a second stream of the same sender and station, to another group or port, which begins only at or after the feed's end, and `receive` is run on it again: that stream may be logged, with exit code 0. Give `--port`, or capture one stream only.

**Cause.** The fixes of 884 and [995](995-resumed-capture-takes-another-sender.md) compare the streams that were passed by sender and station, since one stream may be sent to two addresses (987).

**What was tried.** Nothing beyond those. To refuse a first packet that goes to an address which none of the passed ones had is left to try.

**Fix.** Now [a stream is declared](../observatory/declared-streams.md). The capture is refused until it is told which.

**Test.** `radio/tests/system/captures/resumed_capture_takes_no_other_address.py`.

**Found by** an independent tester, who attacked the fix of 995.
