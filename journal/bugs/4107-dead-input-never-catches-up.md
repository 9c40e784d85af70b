# 4107: After a restart, a board with a dead input never caught up

**Found** by a trial: an agent was away for 3 s, and the feed then fell ever further behind.

**Cause.** Each look at a stream, every 4 ms, copied and merged all its runs, of which 8,000 came each second.

**Fix.** [An outline of the gaps](../observatory/an-outline-of-the-gaps.md).

**Test.** `Stream.TheGapsOfADeadInputMakeNoQuadraticWork`.
