# 401: a cluster could have `export` write outside the archive

**How it showed.** It was read in the code: a plugin's hash and the logs' names go from the cluster into paths. A hash of `../../x` would put the cluster's bytes in `x.so` beside the archive, or anywhere else.

**Cause.** Paths were checked when an archive was read, but not when it was written.

**Fix.** The same check is made of every file that is written to an archive (`linux/disk/archive_folder`).

**Test.** `tests/unit/linux/archive_folder_test.cpp`.

**Found by** the review that listed the known bugs at c29404f, as a suspicion.
