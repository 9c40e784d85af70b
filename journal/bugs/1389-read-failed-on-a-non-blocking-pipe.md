# 1389: `read` failed on a non-blocking pipe

**How it showed.** Once the pipe was full, it exited 1 with `Resource temporarily unavailable`.

**Cause.** Writes took EAGAIN for a failure. So did those of `beam`, `sky`, `vdif` and `correlator`.

**Fix.** They wait until the pipe has room.

**Cost.** One more system call each time such a pipe is full. A reader that never reads now holds the command up for good, as it does with a blocking pipe.

**Test.** `tests/system/cli/read_waits_for_a_non_blocking_pipe.py`.

**Found by** the review that listed the known bugs at 5a247431.
