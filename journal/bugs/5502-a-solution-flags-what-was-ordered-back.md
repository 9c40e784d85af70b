# 5502: A solution flagged for the whole night what had been ordered back

**Kind.** Good data flagged in silence, found by a trial of the first fix of [4619](4619-a-solution-unflags-what-the-graph-flagged.md).

**How it showed.** The graph flagged a1, and an order at dusk brought it back. `recorrelate --orders`, with what `orders` had printed, flagged it throughout.

**Cause.** That fix put the gain of 0 back, and a filter bank holds a solution's gain against orders. It has no room for both a first flag and a fixed gain. The guess that such a night was rare was wrong: last night's flags are in tonight's graph.

**Fix.** The graph has the solution's gain, and the run's first flags are handed over as orders of round 0. They then last as long as an operator's. Flags that no order could lift stay in the graph.

**Cost.** `--no-orders` on such a replay passes over those flags too. A solution by channel is refused for a replay whose own masks count other channels than its orders do.

**Test.** `next_run_test.cpp`.
