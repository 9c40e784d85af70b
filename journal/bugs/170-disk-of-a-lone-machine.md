# 170: the disk of a machine that had run alone suspended a healthy cluster

A machine was tried out by itself, with a `submit` that waited for a second one. Added to a cluster, it stopped every acknowledgement until `recover`, which then started its graph.

**Cause.** A machine that is alone writes no cluster's id into its plans' names, and a disk with no id was nobody's stranger. So its plan passed for one that etcd had lost.

**Fix.** A disk that has plans, and that an established cluster has never heard of, is a stranger whether or not they name a cluster. Its agent says so, and exits.

**Test.** `TheDiskOfAMachineThatRanAloneIsRefused` in tests/sim/recovery/another_cluster_test.cpp, and tests/system/recovery/lone_strangers_disk_is_refused.py.

**Found by** the review that listed the known bugs at c29404f.
