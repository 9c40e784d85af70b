# 702: A passing read error deleted sound checkpoints

With `--retain` the run could then never be resumed.

**Cause.** A file that could not be read passed for one with no snapshots, and such a file is removed.

**Fix.** It stays for as long as its cut is wanted, and the scrub reads it again.

**Test.** `tests/system/disks/checkpoints_survive_a_read_error.py`.

**Cost.** A file that is truly unreadable keeps its room for as long.

**Found by** an independent tester of the log.
