# 858: `drain` exited 1 over lost rounds that the machine never had

It said that the machine could not be released, which it was a little later.

**Cause.** [752](752-drain-waits-for-lost-rounds.md) gave up on any machine that a log with lost rounds still needed after ten seconds.

**Fix.** The coordinator says whether it holds, or has a copy of, a segment with lost rounds, or is down and so may have. Only then does `drain` give up.

**Cost.** One more field at the end of a machine's status, on the wire.

**Test.** `tests/system/logs/drain_ignores_rounds_that_it_never_had.py`, which was seen to fail without the fix.

**Found by** a developer, who read the fix of 752.
