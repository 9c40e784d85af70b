# 763: `run` refused a folder that had lost its etcd and one machine's disk

It said that the run takes no more input until m2 is started, though m2 was up. The same command again went on.

**Cause.** `recover` was answered a moment before the swapped disk was given up, which waits for that machine's next report.

**Fix.** `recover`, `submit` and `pin` wait for that.

**Test.** `tests/system/recovery/run_resumes_a_folder_with_a_new_disk.py`, which was seen to fail without the fix.

**Found by** the promise check, in the night `folder` 103085.
