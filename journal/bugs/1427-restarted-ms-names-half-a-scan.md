# 1427: `ms` cannot be started again, and with `--from` gives the rest of a scan its final name

**How it showed.** After `ms --follow` has been ended, the same command refuses, since the first set exists. With `--from` where it ended, it says to remove the partial set. Then `night-2.ms` gets 60 of its 96 rows, with exit code 0 and no warning. By the code, so does a scan whose beginning was trimmed.

**Promise.** A set takes its final name only once its scan is whole (docs/correlator.md).

**Cause.** `Exporter::close` renames a set without asking whether it has the beginning of its scan, and `Exporter::begin_set` refuses the sets that the same command has made.

**Fix.** Only a whole scan gets its name, since [1266](1266-an-unfinished-scan-got-its-name.md). And a set has its run's id and the options in the keyword `TIDELOCK_RECIPE`. `ms` passes over a whole set of the same recipe. It puts a partial one aside, and removes it once the new set has all that it had.

**Test.** `radio/tests/system/correlator/restarted_ms_leaves_no_scan_short.py`

**Found by** a tester of the clients and connectors.
