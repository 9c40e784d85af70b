# 1625: `ms` cannot go on once a stopped run is resumed, and says to remove the only copy

**Open.** `stop` within a scan gives its set the final name. Once the run is resumed, the same `ms` says that the set `is left as it is`, and then exits 2 with `exists; remove it, or name another`. No later scan is written. With `--retain`, that set may be the only copy of its rounds, and the later scans are trimmed meanwhile.

**Promise.** Given again, the same `ms` passes over the scans that it has finished, and writes a partial one anew; one that had rounds which are gone stays (docs/correlator.md).

**Cause.** `Exporter::write` refuses a set of its own whose scan has gone on, where it would put a partial one aside. This remains of [1501](1501-an-interrupted-scan-gets-its-final-name.md).

**Test.** `radio/tests/system/correlator/ms_goes_on_after_a_stopped_run_is_resumed.py`

**Found by** a tester of the clients and connectors.
