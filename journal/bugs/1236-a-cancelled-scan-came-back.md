# 1236: a second correlation observed a scan that had been cancelled

**Found by** a tester of the correlator.

**How it showed.** After `cancel +1`, `recorrelate` with another integration was phased to the cancelled field, with exit code 0. A planned scan could also be dropped for an earlier one that was ordered.

**Cause.** Planned scans were rounded up to the night's integration, and orders to the new graph's, so they changed places.

**Fix.** Scans and orders keep their own rounds, and are set against each other by those. Only a scan's beginning is rounded to the integration.
Graphs of earlier releases lack `scan_step`, and have only rounded times. A replay hands the run's rounding to the new stages, in `order_grid`, so it has that night's scans.

**What failed.** At first `scan now` was due in the very round that carried it. With [1381](1381-a-slew-was-summed.md) that cut the last integration short, sometimes to a few rounds, though the order had been confirmed for a later round.
`night_test.py` showed it. Such a scan is now due at the round that was confirmed, in every graph.

**Cost.** A graph file of an earlier release is refused for a replay if its planned times were rounded past the run's.

**Test.** `radio/tests/system/correlator/times_and_frequencies_test.py`. `radio/tests/unit/second_correlation_test.cpp` draws orders, channels and integrations, and compares the bytes with those of that graph on the night.
