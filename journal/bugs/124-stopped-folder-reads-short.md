# 124: `read --dir` of a stopped cluster exited 0 with rounds missing

One folder had been put back to a snapshot from just before the last acknowledgement. Its lack of those rounds counted as proof that they were never acknowledged.

`StoredLog` now sets aside as many denials as the seal does, so it gives what a restart would keep. If one of those rounds cannot be decoded, it exits 1. `export` and `status` share this.

Test: `tests/system/recovery/stopped_folder_with_an_old_disk_reads_whole.py`. Cost: after a cluster was killed, `read --dir` more often gives a few last rounds that were not yet acknowledged, and that a restart keeps.

**Found by** the review that listed the known bugs at c29404f.
