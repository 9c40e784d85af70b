# 981: an antenna that ended early in a shared recording was never flagged

**Cause.** The first fix of 921 forgot within a second how far a source had got. So one that read on to its file's end passed for catching up at every start.

**Fix.** The agent remembers that until the source has ended.

**Test.** `radio/tests/system/attendant/short_capture_is_flagged_when_it_ends.py`, which its finder saw fail without the fix.

**Found by** an independent tester, who attacked the fix of 921.
