# 251: `--flag-silent` never fired when sources printed frames

**Cause.** The stalled graph held the live sources at their cap, so the attendant no longer heard half the array.

**Fix.** A feed with a source that has reached its cap counts as heard, and is never taken for silent itself.

**Test.** `radio/tests/system/attendant/dead_antenna_is_flagged_with_printing_sources.py`, and `AttendantTest.CountsAnAntennaThatTheClusterHoldsBackAsHeardAndNeverFlagsIt`.

**Found by** the review that listed the known bugs at c29404f.
