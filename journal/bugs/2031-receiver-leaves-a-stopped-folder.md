# 2031: A receiver with `--dir` gives up after its hold, though it has a spool

**Found by** a tester of the fix of [1965](1965-feed-that-waits-loses-the-sky.md), before that was released.

**How it showed.** It ended with "the cluster has stopped" after `--hold`.

**Cause.** A folder's cluster is given as long to come back as the samples can be held, and that still meant `--hold`.

**Fix.** That time begins when the spool last grew.

**Cost.** If the cluster was killed for good, the receiver stays until its stream or its room ends.

**Test.** `tests/system/sources/receiver_outlasts_a_cluster_in_a_folder.py`.
