# 1383: an order reached another antenna in a graph that kept only some

**Found by** a developer, in the code, while fixing [1237](1237-channel-orders-moved.md).

**How it showed.** In the graph of `recorrelate --antennas ant1,ant2`, which `submit --like` can run again, `correct ant2` corrected `ant1`.

**Cause.** Its filter banks go by the first run's numbers, and `operate` went by their places in the graph.

**Fix.** `operate` uses the number that each filter bank goes by.

**Cost.** None in time or format. Orders that were logged with the wrong number keep it, so a replay of such a run corrects the same wrong antenna.

**Test.** `radio/tests/unit/second_correlation_test.cpp`.
