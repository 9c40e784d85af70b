# 1546: An antenna with a wrong date is never flagged, and stalls the graph

**How it showed.** One live source of three has yesterday's stamps. With `--flag-silent 3`, none of its rounds is flagged after 25 s, and the graph waits.

**Promise.** The cluster flags an antenna whose log gets nothing for that long (docs/correlator.md).

**Cause.** Since the fix of [1420](1420-recording-that-begins-early-is-flagged.md), any progress before round 0 counts as catching up, though it never gains on the array.

**What was tried.** To flag a source that began over a minute before round 0 and keeps within 10% of real time. A recording that is read at that pace gives the same bytes at the same times, and [was flagged too](1691-slow-early-recording-is-flagged.md). That was the worse bug, so it was undone.

To wait only for sources that are faster than real time was rejected: it would flag a recording on a slow disk. So would any limit on the time that is left.

**Fix.** The stream alone cannot settle it, but the run can. If that was submitted no later than a minute after its start, by UTC, no recording of it was finished.
In such a run a source is silent while it is over 25 minutes early, and keeps within 10% of real time (`SourcePace`). A clock that is stuck at one early second is flagged in any run. [`--live`](2300-hour-early-source-or-recording.md) has since taken the place of that class.

**Cost.** A rehearsal with a start in the future [lost a made-up recording](2301-early-rehearsal-is-flagged.md) that began so early and was played in real time. A run that was submitted later [still stalled](1963-wrong-date-stalls-a-late-run.md).
Both have been narrowed to [what nothing can decide](2300-hour-early-source-or-recording.md).

**Test.** `radio/tests/system/attendant/antenna_with_a_wrong_date_is_flagged.py`.

**Found by** a tester of the fixes to the sources.
