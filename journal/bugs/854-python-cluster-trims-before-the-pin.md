# 854: Python's `LocalCluster` trimmed a span before it could be pinned

**How it showed.** A killed `run --retain` was opened from Python, and the first call was `pin`, or `submit` with no retention. The rounds had gone.

**Cause.** That way of starting a folder did not hold trims back.

**Fix.** If the folder has such a run, nothing is trimmed for the first minute.

**Test.** `tests/system/cli/python_cluster_trims_nothing_before_the_pin.py`. Only its tester saw it fail.

**Found by** an independent tester, attacking the fix of [746](746-pin-trims-its-span.md).
