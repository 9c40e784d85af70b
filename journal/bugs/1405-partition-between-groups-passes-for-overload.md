# 1405: A partition between two groups of machines is not routed round

**Open.** Five of eleven machines lose their way to five others. All reach etcd and the coordinator. The output stands until the partition heals, and in three of five runs so did the feed, once with no problem in status. It has also shown with two against two and three against three of seven, and between two of three racks of four.

**Promise.** Partitions between working machines are routed round. The graph runs while two machines that take work reach each other. A feed that waits loses live samples beyond `--hold`.

**Cause.** `Partitions::update` takes it for overload, and sets no more aside, once it would need more than two machines and more than a third. It also chooses pair by pair, from both sides, so it passes that limit where one side alone would not.

**Test.** `tests/system/failover/partition_between_two_groups_is_routed_round.py`.

**Found by** a tester of the core.
