# 312: the status of a stopped folder had one restart too few for the nodes of a lost machine

**How it showed.** `run` was killed and a machine's folder was lost. `status --dir` then counted fewer `restarts` for that machine's nodes than it had shown.

**Cause.** The plan has the counts as of the last rewind. The later ones were only on the node's own machine, and in etcd, which a stopped folder's status does not read.

**Fix.** That of [276](276-counts-go-back-after-a-recovery.md), which also has its cost: a status goes out only once two disks have its counts.

**Test.** `tests/system/status/stopped_folder_less_a_machine_keeps_restarts.py`, and its case `at-once`. Both were seen to fail before.

**Found by** the promise check.
