# 1904: A partition is settled in favour of a full disk, and the run stands

**How it showed.** Of three machines, the coordinator has a full disk, and the run goes on on the other two. Then it can no longer connect to one of those. That one is set aside, the logs move to the full disk, and nothing more is acknowledged until the network heals. Meanwhile many rounds have only one copy that is up.

**Promise.** The graph runs, with no operator, while two machines reach each other and have disks with room.

**Cause.** `Partitions::update` ranks the coordinator above its peer, and counts a full disk among the two machines that it leaves. A full coordinator that hears just half of the machines stays likewise, as in 1903.

**Fix.** Of two machines that have lost each other, a full disk counts for more than who coordinates. And a machine with a full disk does not count for its side under the rule of [1902](1902-cut-off-rack-takes-over.md).

**Cost.** None.

**Test.** `tests/system/failover/partition_does_not_favour_a_full_disk.py`.

**Found by** a tester of the core.
