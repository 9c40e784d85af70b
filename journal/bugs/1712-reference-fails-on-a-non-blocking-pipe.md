# 1712: `reference` fails on a non-blocking pipe

**How it showed.** Once the pipe is full, it exits 1 with `cannot write the output: Resource temporarily unavailable`.

**Promise.** D4: `reference` gives the bytes that a cluster does.

**Cause.** It writes through `fwrite`, which the fix of 1389 did not reach.

**Fix.** It writes as `read` does, and waits until the pipe has room. The text of every other command had the same fault, so such a pipe is now opened anew, to block.

**Cost.** One system call for each frame.

**Test.** `tests/system/cli/reference_waits_for_a_non_blocking_pipe.py`, and `text_waits_for_a_non_blocking_pipe.py` beside it.

**Found by** a tester of the archives' fixes.
