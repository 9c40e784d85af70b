# 242: `read --dir` never returned on a cluster that had only imports

A reader that is started together with `run` waits for the run to be submitted. That wait had no end, and a cluster of imports and replays never has a latest run.

It now waits so only in a folder where no run has ever started, and for 30 s at most. After that it is like a reader with `--etcd`: 5 s, and then an error that says to name the run.

Test: `tests/system/cli/read_ends_on_a_cluster_with_no_latest_run.py`.

**Found by** the review that listed the known bugs at c29404f.
