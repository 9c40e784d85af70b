# 157: a source under `timeout` outlived its agent

It kept its port, so the next night's could not bind it.

**Cause.** Only the shell's process group was killed.

**Fix.** A shell runs under a keeper, which is a subreaper, so whatever it starts stays a descendant. The keeper kills them all when the shell ends, or the agent does or asks it to.

**Test.** `tests/system/sources/source_ends_with_its_agent.py`, and `tests/system/sources/sources_test.py` for a daemon. Its test of fencing escaped by `setsid`, and now starts the sender itself, with the source's environment.

**Cost.** One more process for each source that needs a shell, which lists /proc twice a second.

**Found by** the review that listed the known bugs at c29404f.
