# 953: A source under `su -` outlives its agent and keeper, if those are killed together

An agent that is root had a source that ran under `su -` or `runuser`, and agent and keeper were killed at one moment: the command lived on, and kept its port.

**Cause.** `su -` makes a session, clears the environment and resets the limits. Those were all three marks that the watcher knew.

**Fix.** The watcher also goes by descent, which a command cannot clear. It kills the descendants of all that it finds, and twice a second the keeper names its own descendants to it,
each with its time of start, which covers those whose parents have gone. One still escapes if it sheds every mark and every parent in the last half second.

**What was tried.** Each of those marks (836, 990, [841](841-source-that-is-a-daemon-lives-on.md)). Not tried: a cgroup for each source needs a writable hierarchy,
which containers and most users lack, and a PID namespace changes the numbers that a command sees.

**Test.** `tests/system/sources/source_under_su_ends.py`.

**Found by** an independent tester, who attacked the fix of 841.
