# 304: a stopped folder showed a second run's peaks and rounds as 0

**How it showed.** `status --dir --run second` exited 0 with every link's `peak` at 0, and the input node at round 0.

**Cause.** A status is saved only for `run`'s own run, and the one that is made from the folders left out what the plan knows.

**Fix.** It takes the peaks, the nodes' rounds and the flagged counts from the plan (`linux/cluster/last_status`).

**Test.** `tests/system/status/stopped_folder_keeps_peaks_and_rounds.py`.

**Found by** the promise check (`copied`, seed 852713).
