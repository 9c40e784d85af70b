# 887: On an empty etcd with no agent up, a command with no `--run` says that there is no observation

etcd had lost its data, and no agent was up yet. `read`, `feed` and `export` exited 1, which is right, but said "submit a graph first".

**Cause.** Such an etcd looks like that of a new cluster, and only an agent can tell them apart. The client asked one only if etcd said that the cluster had had a run.

**Fix.** It always asks. So it names `recover`, or says that no agent answers.

**Cost.** On a new cluster with no agent, these commands wait for one before they fail.

**Test.** `tests/system/recovery/read_says_that_etcd_is_empty.py`.

**Found by** an independent tester, who attacked the fix of 821.
