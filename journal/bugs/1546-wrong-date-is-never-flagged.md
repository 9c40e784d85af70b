# 1546: An antenna with a wrong date is never flagged, and stalls the graph

**Open.** One live source of three has yesterday's stamps. With `--flag-silent 3`, none of its rounds is flagged after 25 s, and the graph waits.

**Promise.** The cluster flags an antenna whose log gets nothing for that long (docs/correlator.md).

**Cause.** Since the fix of [1420](1420-recording-that-begins-early-is-flagged.md), any progress before round 0 counts as catching up, though it never gains on the array.

**Test.** `radio/tests/system/attendant/antenna_with_a_wrong_date_is_flagged.py`

**Found by** a tester of the fixes to the sources.
