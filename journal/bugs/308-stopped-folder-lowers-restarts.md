# 308: the status of a stopped folder lowered `restarts`

**How it showed.** `run` was interrupted, started again and killed. `status --dir` then had no restarts, where the live status had shown one.

**Cause.** The plan has the counts only as of the last rewind.

**Fix.** The machines' `counters` files are read too, for restarts and peaks (`linux/cluster/last_status`).

**Test.** `tests/system/status/stopped_folder_keeps_restarts.py`.

**Found by** the promise check.
