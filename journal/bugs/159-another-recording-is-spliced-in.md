# 159: resuming with another recording spliced two nights together

**Cause.** What a source printed for rounds that the log had was thrown away unread.

**Fix.** Those rounds are compared with the log, but for frames that the attendant has flagged. If they differ, nothing is taken, and status says why.

**Test.** `tests/system/cli/another_recording_is_refused.py`, also with one bit that differs in the middle. The simulator's source with no `{from}` now prints the same bytes at each start, as a recording does.

**Cost.** A command with no `{from}` that prints other bytes each time is refused after its first restart.
Each start of one reads all that the log keeps, and waits if some of it is out of reach.

**Found by** the review that listed the known bugs at c29404f.
