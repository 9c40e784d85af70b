# 4511: A printed delay was stale on the next night

**Kind.** Wrong answer, found by a trial.

**How it showed.** At 1 ps/s, a graph that began a day later was 86 ns short.

**Cause.** `orders` wrote `from=0`, which the reader took for its own round 0.

**Fix.** It writes `epoch=UTC`, and the reader moves the delay on by its rate. `from=0` means what it did. See [the rule](../observatory/between-runs-by-name.md).

**Test.** `next_run_test.cpp`.
