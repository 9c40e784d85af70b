# 946: a resumed capture went on with another station, if that was ahead or lasted longer

**Cause.** The streams in the rounds that were logged already did not count.

**Fix.** A capture that has more than eight packets of each of two stations or senders in those rounds is refused, as in 945.

**Test.** `radio/tests/system/captures/resumed_capture_takes_no_station_ahead.py`, which its finder saw fail without the fix.

**Cost.** As in 945. Two streams that differ only in their port are still noticed only if they come within `--patience` of each other; give `--port`.

**Found by** an independent tester, who attacked the fix of 778.
