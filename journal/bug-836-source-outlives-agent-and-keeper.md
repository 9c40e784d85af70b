# 836: part of a source outlives its agent, if its keeper is killed at the same moment

**Open.** An agent and a source's keeper are both killed at once, and the command has put a process in a group of its own, as `timeout` does. That process is fenced, but keeps its port; kill it by hand, or run agents as systemd services, which kill all of theirs.

**Cause.** Nobody is left who knows of it. Either one alone [ends it](bug-739-source-outlives-a-killed-keeper.md).

**Not yet tried.** An agent that starts could look for the sources of its predecessor. To end it at once takes a cgroup or a namespace, which an agent is not always allowed.

**Test.** `tests/bugs/836_*.py`, which is expected to fail.

**Found by** an independent tester, who attacked the fix of 739.
