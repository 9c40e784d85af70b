# 311: the follower of a feed gave up when `run` was merely restarted

**How it showed.** With one feed far ahead of another, `read --feed --follow --dir` exited 1, and spoke of another version of the run.

**Cause.** The fix of 520 bounded a feed by how far its node can run. Its log may be any distance ahead of that.

**Fix.** A feed is compared by its own end (`ClusterReader::check_history`).

**Test.** `tests/system/logs/follower_goes_on_after_a_plain_restart.py`.

**Found by** the promise check.
