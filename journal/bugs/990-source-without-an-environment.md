# 990: a source that had cleared its environment outlived its agent and keeper

**Cause.** The watcher of 836 knew a process only by its group or its environment.

**Fix.** A keeper has a session of its own, and the watcher kills that too. For one that leaves both, see [841](841-source-that-is-a-daemon-lives-on.md).

**Test.** `tests/system/sources/source_with_a_clean_environment_ends.py`, which its finder saw fail without the fix.

**Found by** an independent tester, who attacked the fix of 836.
