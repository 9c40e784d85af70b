# 4401: After a pause, a board with a dead input was logged more slowly than it was sampled

**Found** by a trial: a pause of 10 s, with one input of four dead.

**Cause.** Reading a piece rebuilt the set of lacking bytes for each of its runs.

**Fix.** [An outline of the gaps](../observatory/an-outline-of-the-gaps.md).

**Test.** `Stream.TheGapsOfADeadInputMakeNoQuadraticWork`.
