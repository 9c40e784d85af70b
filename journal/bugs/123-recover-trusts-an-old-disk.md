# 123: `recover` believed an old disk

Of a mirror's three machines one stayed off, one was back from a snapshot, and one had lagged. After `recover` the feed reopened with half of what was acknowledged.
`read` exited 0, and other bytes were acknowledged for the rest.

**Cause.** So that one absent disk should never keep a run closed, a recovered tail was sealed with no allowance for an old disk (`Trust::disks`).
[A mirror cannot have both that and a right answer](../recovery/one-absent-mirror.md).

**Fix.** That fallback is gone, and a recovery seals as any other failure does. The feed waits, and status says for which machine.

**Tests.** `tests/system/recovery/recover_distrusts_an_old_disk.py`, with etcd lost and with etcd kept. `Recovery.AfterAPowerCutAnAbsentMemberMayHaveAcknowledgedRoundsThatTheOtherTwoLack` is back,
with more checks, in place of the two tests that b21fbff had put there.

**Cost.** Availability. If etcd is lost in a power cut from which one of a mirrored feed's machines does not return, the run waits for it. If it never does,
`seal --accept-loss` lets the run be read, and the night goes on as a new run. A coded feed is not affected, and nor are members that kept running.

**Found by** the review that listed the known bugs at c29404f.
