# 783: A Python cluster that was named by a relative path became another after `chdir`

It then read the frames of the folder of that name in the new place, and `delete` deleted the run there.

**Cause.** `connect` kept its paths as they were given.

**Fix.** It makes them absolute.

**Test.** `tests/system/cli/python_cluster_ignores_chdir.py`, which was seen to fail without the fix.

**Found by** an independent tester of the clients.
