# 590: `recover` on an empty etcd takes in the run of a machine that was tried out alone

**Open.** The disk of a machine that once ran alone, with a `submit`, is present while an empty etcd is recovered. Give such a machine an empty folder, or stop and delete its run afterwards.

Nothing is lost. With etcd intact the disk is [refused](bug-170-disk-of-a-lone-machine.md).

**Cause.** A cluster of one machine writes no id, so such a disk has no vote on which cluster this is, and is nobody's stranger.

**Why it is open.** One of the cluster's own machines leaves the same file if it starts first on the empty etcd and is given a run. No way to tell them apart has been built.

**Test.** `tests/bugs/590_*.py`, which is expected to fail.

**Found by** an independent tester of the log, who attacked the fix of 170.
