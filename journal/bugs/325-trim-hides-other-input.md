# 325: A trim hid that another version had other input

Two histories had sealed one epoch at different rounds. The one that ended it earlier was fed other bytes, and trimmed them. The other version was then dropped, with its acknowledged rounds.

**Cause.** Rounds that the run had trimmed counted as given up, though what it had trimmed under those numbers was other input.

**Fix.** A version that keeps rounds of an epoch beyond where the run ended it has input of its own, whatever has been trimmed.

**Test.** `ATrimmedRun.DoesNotStandInForRoundsBeyondWhereItEndedTheirEpoch`.

**Found by** its author, while fixing 310.
