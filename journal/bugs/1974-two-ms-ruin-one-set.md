# 1974: Two `ms` with one `--to` ruin each other's set

**How it showed.** Both got their first integration together, as two that follow one run do, and both began to write.

**Cause.** The lock is on a file of the set, which does not exist until the first write.

**Fix.** A file `.NAME.lock` holds the name from before the checks until that write is done. The other `ms` is refused.

**What was rejected.** Waiting for a lock on the folder, which a `dump` may hold for as long as it waits.

**Cost.** A set's first write no longer overlaps the reading of its second integration.

**Test.** `radio/tests/system/correlator/two_ms_make_one_sound_set.py`.

**Found by** a tester of the clients and connectors.
