# 2703: Kept samples could not be put together with the log

Only a new run with the same receivers got them, with flags for all that the old log had, and such a run is refused once its start is an hour old.

**Fix.** `read --feed --kept`, which status prints. An option of `submit` was weighed: it would need a run that borrows a feed and changes it, with its own audit. A pipe needs neither, and can lead to a file too.

**Test.** `tests/system/sources/kept_samples_are_read_into_a_new_run.py`, and the case `away` of `tests/system/sources/samples_that_wait_are_never_lost.py`
