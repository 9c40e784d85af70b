# 1237: a replay put orders by channel at other frequencies

**Found by** a tester of the correlator.

**How it showed.** `correct all channels=98-102 gain=0` on 128 channels flagged channels 98 to 102 of a replay's 1,024, and left the transmitter in.

**Cause.** Only `recorrelate` told the new filter banks how many channels the orders counted.

**Fix.** `pass_on_orders`, which every replay goes through, gives them the run's count in `order_grid`. They keep such orders in a table of their own, and lay it over the graph's gains.

**What failed.** One table at the finer of the two resolutions was considered. It would have widened a coarser graph's own masks, by the rule of [1238](1238-wider-channels-forgot-masks.md).

**Cost.** In a replay with other channels, each filter bank keeps two tables of gains: the graph's, and the orders' at the run's resolution, which is 16 bytes a channel in its checkpoints. It lays one over the other after each correction.

**Test.** `radio/tests/system/correlator/times_and_frequencies_test.py`, and `radio/tests/unit/second_correlation_test.cpp`.
