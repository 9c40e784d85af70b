# 4104: Samples were deleted because their flags had been trimmed

**Seen.** A lone receiver's machine came back after the rounds that it alone had heard were flagged and trimmed. It deleted them, and status named nothing.

**Cause.** Rounds that could no longer be read were taken for logged.

**Fix.** They are kept, unless the trimmer has noted that they had no flags. See [When samples may go](../observatory/when-samples-may-go.md).

**Test.** `StayThoughTheirFlagsHaveBeenTrimmedButNotThoseThatWereLoggedSince`, in `tests/sim/failover/receivers_test.cpp`.

**Found by** a trial.
