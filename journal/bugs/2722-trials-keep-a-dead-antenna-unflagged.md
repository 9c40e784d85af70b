# 2722: With a long `--flag-silent`, a dead antenna is never flagged

**How it showed.** Five machines, `--flag-silent 15`, and one antenna of three that sends nothing. After two minutes its feed still has no round, and the graph stands.

**Cause.** The silence was that of the youngest receiver. While a feed is silent another machine is tried about every ten seconds, so it never reached the limit. The default of a second is shorter than that.

**Fix.** The head remembers since when all its receivers were silent, until it gets samples.

**Test.** `IsFlaggedAfterALongLimitThoughOtherMachinesAreTriedMeanwhile`, in `tests/sim/failover/receivers_test.cpp`.

**Found by** a mistyped address in another test.
