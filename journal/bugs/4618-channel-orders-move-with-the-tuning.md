# 4618: An inherited flag moved with the tuning

**Kind.** Wrong answer, found by a trial.

**How it showed.** After a `switch` to two channels higher, a clean frequency was flagged, and the transmitter was not.

**Cause.** Only the count of channels was compared.

**Fix.** An order by channel moves to its frequencies, and is dropped where the new bands lack them. If it falls between channels, the graph is refused. See [the rule](../observatory/between-runs-by-name.md).

**Test.** `next_run_test.cpp`.
