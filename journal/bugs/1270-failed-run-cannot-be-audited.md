# 1270: The last rounds of a failed run cannot be audited, nor its archive imported

**Open.** A stage before the output's node crashes. An audit of the last saved rounds then fails, and so do the audit and the import of the whole archive.

**Cause.** `furthest_rounds` and the planner of re-runs take every node as far as the outputs, and so into the round of the crash, on which no saved round depends. No fix has been tried.

**Test.** `tests/system/archives/failed_run_is_audited_and_imported.py`, which is expected to fail.

**Found by** the review that listed the known bugs at 5a247431.
