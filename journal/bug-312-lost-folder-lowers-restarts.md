# 312: the status of a stopped folder has one restart too few for the nodes of a lost machine

**Open.** If `run` is killed and then a machine's folder is lost, `status --dir` may count fewer `restarts` for that machine's nodes than it had shown. No round is affected: start the cluster, whose etcd has the count.

**Cause.** The plan has the counts as of the last rewind. The later ones are only on the node's own machine, and in etcd, which a stopped folder's status does not read.

**What was tried.** The fix of [308](bug-308-stopped-folder-lowers-restarts.md) reads the machines that are left. To write the counts into the plan once a generation's nodes have started should mend the rest; that has not been tried.

**Test.** `tests/bugs/312_stopped_folder_less_a_machine_lowers_restarts.py`, which is expected to fail.

**Found by** the promise check.
