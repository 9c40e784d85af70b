# 2018: `--help` and `--version` print nothing on a full pipe that does not block

**How it showed.** They exit 0, and their text is lost.

**Promise.** U14: exit code 0 means done.

**Cause.** `app.exit` writes to `std::cout`, which keeps the stream that the fix of 1712 replaced, and nothing checks it for errors.

**Fix.** That of 2013, since the pipe itself now blocks.

**Cost.** None.

**Test.** `tests/system/cli/help_waits_for_a_non_blocking_pipe.py`.

**Found by** a tester of the fixes.
