# 841: a source that had left both its session and its environment outlived its agent and keeper

**Cause.** The watcher of [990](990-source-without-an-environment.md) knew a process by those two.

**Fix.** A keeper sets its limit on file locks, which Linux does not enforce, to a random number. All its descendants inherit that, and the watcher kills whatever has it.

**Test.** `tests/system/sources/source_that_is_a_daemon_ends.py`, which was seen to fail without the fix.

**Found by** its author, while fixing 990.
