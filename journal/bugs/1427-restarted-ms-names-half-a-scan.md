# 1427: `ms` cannot be started again, and with `--from` gives the rest of a scan its final name

**Open.** After `ms --follow` has been ended, the same command refuses, since the first set exists. With `--from` where it ended, it says to remove the partial set. Then `night-2.ms` gets 60 of its 96 rows, with exit code 0 and no warning. By the code, so does a scan whose beginning was trimmed.

**Promise.** A set takes its final name only once its scan is whole (docs/correlator.md).

**Cause.** `Exporter::close` renames a set without asking whether it has the beginning of its scan, and `Exporter::begin_set` refuses the sets that the same command has made.

**Test.** `radio/tests/system/correlator/restarted_ms_leaves_no_scan_short.py`

**Found by** a tester of the clients and connectors.
