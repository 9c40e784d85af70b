# 1546: An antenna with a wrong date is never flagged, and stalls the graph

**How it showed.** One live source of three has yesterday's stamps. With `--flag-silent 3`, none of its rounds is flagged after 25 s, and the graph waits.

**Promise.** The cluster flags an antenna whose log gets nothing for that long (docs/correlator.md).

**Cause.** Since the fix of [1420](1420-recording-that-begins-early-is-flagged.md), any progress before round 0 counts as catching up, though it never gains on the array.

**Fix.** The agent measures a source's pace (`SourcePace`). One that began over a minute before round 0, is still that far behind the log, and keeps within 10% of real time, or stands still, is not catching up.
That still holds once it has passed round 0, so a clock that is an hour slow does not stall the graph an hour later.

To wait only for sources that are faster than real time was rejected: it would flag a recording on a slow disk. So would any limit on the time that is left.

**Cost.** A recording that begins over a minute early, and is played in real time, gives the same bytes at the same times, and is flagged.
A live source that is started so late that even its wrong stamps lie after round 0 looks like a recording that was restarted. The graph waits for that one, for as long as its clock is slow.

**Test.** `radio/tests/system/attendant/antenna_with_a_wrong_date_is_flagged.py`, and `SourcePace.*`.

**Found by** a tester of the fixes to the sources.
