# 1904: A partition is settled in favour of a full disk, and the run stands

**Open.** Of three machines, the coordinator has a full disk, and the run goes on on the other two. Then it can no longer connect to one of those. That one is set aside, the logs move to the full disk, and nothing more is acknowledged until the network heals. Meanwhile many rounds have only one copy that is up.

**Promise.** The graph runs, with no operator, while two machines reach each other and have disks with room.

**Cause.** `Partitions::update` ranks the coordinator above its peer, and counts a full disk among the two machines that it leaves. A full coordinator that hears just half of the machines stays likewise, as in 1903.

**Test.** `tests/system/failover/partition_does_not_favour_a_full_disk.py`.

**Found by** a tester of the core.
