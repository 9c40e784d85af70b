# 930: an outage in a stream's first half second gave the feed to another station

**Cause.** The fix of 986 took so short a beginning for a stray burst.

**Fix.** A burst is at most eight packets. Nothing but `--station` tells so few from a true stream's beginning, or more of them from a stream. That is [840](840-nine-strays-first-take-the-feed.md).

**Test.** `radio/tests/system/packets/early_outage_brings_in_no_other_station.py`, which its finder saw fail without the fix.

**Found by** an independent tester, who attacked the fix of 986.
