# 1266: an unfinished scan's set got its final name

**Found by** a tester of the correlator.

**How it showed.** `ms` without `--follow`, during a scan, left `night-2.ms` with 4 of its 15 integrations. A scan whose start had been trimmed, or lay before `--from`, also passed for whole.

**Cause.** The set was renamed whenever the input ended.

**Fix.** It stays `.partial` unless both ends of the scan were read, or are those of the run. `ms` says so, and from which round to write it again. The end of standard input still counts as the run's.

**Cost.** A script that looks only for final names no longer finds the set of a scan that was read in part. To get that name, the scan has to be written again from its start.

**Test.** `radio/tests/system/correlator/nothing_is_left_out_test.py`.
