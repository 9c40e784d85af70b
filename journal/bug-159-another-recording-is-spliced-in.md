# 159: resuming with another recording spliced two nights together

**Cause.** What a source printed for rounds that the log had was thrown away unread.

**Fix.** The first and the last 4 MiB of those rounds are compared with the log, but for frames that the attendant has flagged. If they differ, nothing is taken, and status says why.

**Test.** `tests/bugs/159_*.py`. The simulator's source with no `{from}` now prints the same bytes at each start, as a recording does.

**Cost.** A command with no `{from}` that prints other bytes each time is refused after its first restart.
