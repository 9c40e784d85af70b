# 2242: A command's text fails on a full socket that does not block

**How it showed.** `check`, `status --json` and `key new` exit 1 with `cannot write the output: Resource temporarily unavailable`. It is what is left of 1712.

**Cause.** Since the fix of 2013, `let_output_wait` opens the output anew through /proc, and a socket cannot be opened so.

**Fix.** None yet; it is open.

**Test.** `tests/system/cli/text_waits_for_a_non_blocking_socket.py`.

**Found by** a tester of the operators' tools.
