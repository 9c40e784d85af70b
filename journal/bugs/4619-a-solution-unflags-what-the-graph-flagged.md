# 4619: A solution for `all` took the graph's own flags away

**Kind.** Wrong answer, found by a trial.

**How it showed.** `recorrelate --orders` brought a broken antenna and a transmitter back as good data.

**Cause.** The file's values overwrote the graph's gains of 0.

**Fix.** In a replay, those are put back after the file's. If an order could have lifted them, they become orders of round 0 instead: see [5502](5502-a-solution-flags-what-was-ordered-back.md).

**Test.** `next_run_test.cpp`.
