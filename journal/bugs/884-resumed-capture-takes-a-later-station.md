# 884: A capture that was given again logged a station that began after the feed's end

It had passed a thousand packets of the feed's own station first, and exited 0.

**Cause.** The fixes of [778](778-resumed-capture-takes-another-station.md) and 946 refused a capture only if two streams came together, or both among the logged rounds.

**Fix.** It is refused too if the first stream that would be logged is of another station than one that was passed. `--station` chooses.

**Test.** `radio/tests/system/captures/resumed_capture_takes_no_station_that_begins_later.py`, which was seen to fail without the fix.

**Found by** an independent tester, who attacked the fixes of 778 and 946.
