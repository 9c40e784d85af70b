# 947: four wrong stamps in a night barred one of a SPEAD stream's addresses

**Cause.** Heaps that are dealt out overlap only by a wrong stamp, so no agreement ever reset the count of differences.

**Fix.** It is reset when the two have passed each other more than eight times with no overlap.

**Test.** `radio/tests/system/packets/dealt_heaps_are_not_barred_by_four_stamps.py`, which its finder saw fail without the fix.

**Found by** an independent tester, who attacked the fix of 782.
