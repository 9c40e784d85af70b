# 1635: `ms` gives a failed run's unfinished scan its final name

**How it showed.** A stage crashes in the middle of a scan. The run still logs its feeds, and may be resumed. `ms` without `--follow` gives half the scan its final name, and exits 0. With `--follow` it exits 1, and the set stays partial.

**Promise.** A set is `NAME.partial` until its scan has ended (docs/correlator.md).

**Cause.** `SubBand` takes `plan.ended()` for the run's end, and that holds for a failed one too. This remains of [1266](1266-an-unfinished-scan-got-its-name.md), and leads to [1625](1625-ms-cannot-follow-a-resumed-run.md) if the run is resumed.

**Fix.** A failed run's end is no scan's end. And when a reader fails, as it does for a follower of such a run, `ms` now closes that set, with its history, and finishes the other sub-bands before it exits 1.

**Cost.** If the run is never resumed, its last set keeps `.partial` in its name. A failure of one sub-band's reader ends `ms` only once the others are written.

**Test.** `radio/tests/system/correlator/failed_runs_scan_stays_partial.py`

**Found by** a tester of the clients and connectors.
