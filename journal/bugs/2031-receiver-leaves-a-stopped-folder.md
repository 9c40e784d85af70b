# 2031: A receiver with `--dir` gives up after its hold, though it has a spool

**Open.** `run` is down for longer than `--hold`. `receive --dir` exits with "the cluster has stopped", and the sky is lost from then on.

**The promise.** digitisers.md: a longer failure costs no sample while the receiver's disk has room.

**The cause.** `run_until` (radio/cli/receive.cpp:166) still gives the cluster only the hold and a second.

**The test** is `tests/system/sources/receiver_outlasts_a_cluster_in_a_folder.py`. A tester of the fix for [1965](1965-feed-that-waits-loses-the-sky.md) found it.
