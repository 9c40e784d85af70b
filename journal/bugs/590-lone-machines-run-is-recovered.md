# 590: `recover` on an empty etcd took in the run of a machine that had been tried out alone

It listed the stranger's run, and started it. With etcd intact the disk was [refused](170-disk-of-a-lone-machine.md).

**Cause.** A cluster of one machine writes no id, so such a disk had no vote on which cluster this is, and was nobody's stranger.

**Fix.** Such plans are heard last. If neither etcd nor any other disk knows the run by then, and the disk has no plan of an established cluster, it is a stranger, and its agent stops.
One of the cluster's own machines that started first on the empty etcd has its run listed there, and so is not.

**Test.** `tests/system/recovery/lone_strangers_disk_stays_out_of_a_recovery.py`.

**Cost.** A blank machine that took a run while alone on an emptied etcd is refused if that etcd is lost as well, as it is by a backup. It has no rounds.
The simulator met that, and a recovery now takes such a disk if the others' plans name it (`AMemberThatHadSavedNoPlanIsNoStrangerForHavingRunAlone`).

**Found by** an independent tester of the log, who attacked the fix of 170.
