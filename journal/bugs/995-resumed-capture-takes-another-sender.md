# 995: A capture that was given again logged another host with the feed's station

**Cause.** The fix of [884](884-resumed-capture-takes-a-later-station.md) compared only the stations.

**Fix.** It compares the senders too.

**Cost.** A capture whose sender changes just where the feed ends is refused, and has to be cut there. So is one with a stray packet at that very place.

**Test.** `radio/tests/system/captures/resumed_capture_takes_no_sender_that_begins_later.py`, which its finder saw fail without the fix.

**Found by** an independent tester, who attacked the fix of 884.
