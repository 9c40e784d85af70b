# 501: a source that prints frames never came back once it was flagged

Each start was refused, since more flags had been logged before its first frame came.

**Cause.** Any conflict was a failure.

**Fix.** The agent keeps what it has sent until that is acknowledged. After a conflict it compares that with the log, and goes on past flags. So does `feed`, as a source.

**Test.** `radio/tests/system/attendant/printing_source_returns.py`, also through `feed`.

**Found by** an independent tester of the sources.
