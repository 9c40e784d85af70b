# 953: A source under `su -` outlives its agent and keeper, if those are killed together

**Open.** An agent that is root has a source that runs under `su -` or `runuser`, and agent and keeper are killed at one moment: the command lives on, and keeps its port. Run the agent under systemd, which ends its whole cgroup, or change the user with `setpriv`.

**Cause.** `su -` makes a session, clears the environment and resets the limits. Those are all three marks that the watcher knows.

**What was tried.** Each of those marks (836, 990, [841](841-source-that-is-a-daemon-lives-on.md)). A cgroup for each source has not been.

**Test.** `tests/system/sources/source_under_su_ends.py`, which is expected to fail.

**Found by** an independent tester, who attacked the fix of 841.
