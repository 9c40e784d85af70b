# 887: On an empty etcd with no agent up, a command with no `--run` says that there is no observation

**Open.** etcd has lost its data, and no agent is up yet: `read`, `feed` and `export` exit 1, which is right, but say "submit a graph first". Start the agents, and ask again.

**Cause.** Such an etcd looks like that of a new cluster, and only an agent can tell them apart.

**What was tried.** Nothing. 821 has orders, and commands with `--run`, wait for an agent. To have these wait too would hold them up on every cluster that is still being set up.

**Test.** `tests/system/recovery/read_says_that_etcd_is_empty.py`, which is expected to fail.

**Found by** an independent tester, who attacked the fix of 821.
