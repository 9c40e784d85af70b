# 1405: A partition between two groups of machines is not routed round

**How it showed.** Five of eleven machines lose their way to five others. All reach etcd and the coordinator. The output stands until the partition heals, and in three of five runs so did the feed, once with no problem in status. It has also shown with two against two and three against three of seven, and between two of three racks of four.

**Promise.** Partitions between working machines are routed round. The graph runs while two machines that take work reach each other. A feed that waits loses live samples beyond `--hold`.

**Cause.** `Partitions::update` takes it for overload, and sets no more aside, once it would need more than two machines and more than a third. It also chooses pair by pair, from both sides, so it passes that limit where one side alone would not.

**Fix.** Machines are ranked. The worthiest stays, and all that it cannot reach go, so one group is left whole. Many complaints pass for overload only during their first four seconds.

The wrong guess was that this would be enough. Those that were set aside counted as down, and had too many of a feed's shards, or every copy of a snapshot.
So when over two are set aside, they are up again two seconds later, but take no work, as if drained. Their reports count in seals, and their logs and snapshots are reached through the coordinator's machine (`agent/session/detours`).

**Not chosen.** Passing on only the reads of a log would have left the seals waiting, and the checkpoints unknown.

**Cost.** Overload that keeps many pairs from answering pings for four seconds now sets machines aside. All that is copied off the far group passes through one machine. A directive has one more field.

**Test.** `tests/system/failover/partition_between_two_groups_is_routed_round.py`, and `tests/sim/failover/groups_test.cpp`, which parts two and three groups among 7 to 25 machines.

**Found by** a tester of the core.
