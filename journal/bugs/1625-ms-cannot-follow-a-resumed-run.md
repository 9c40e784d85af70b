# 1625: `ms` cannot go on once a stopped run is resumed, and says to remove the only copy

**How it showed.** `stop` within a scan gives its set the final name. Once the run is resumed, the same `ms` says that the set `is left as it is`, and then exits 2 with `exists; remove it, or name another`. No later scan is written. With `--retain`, that set may be the only copy of its rounds, and the later scans are trimmed meanwhile.

**Promise.** Given again, the same `ms` passes over the scans that it has finished, and writes a partial one anew; one that had rounds which are gone stays (docs/correlator.md).

**Cause.** `Exporter::write` refuses a set of its own whose scan has gone on, where it would put a partial one aside. This remains of [1501](1501-an-interrupted-scan-gets-its-final-name.md).

**Fix.** When a scan goes on beyond its set, that set becomes `NAME-FROM-TO`, and the scan is read and written again. It is not removed, as a partial one would be: under its final name it may have been flagged or calibrated.

**Cost.** The room for both, until the user removes one.

**Test.** `radio/tests/system/correlator/ms_goes_on_after_a_stopped_run_is_resumed.py`

**Found by** a tester of the clients and connectors.
