# 1405: A partition between two groups of machines is not routed round

**Open.** Five of eleven machines lose their way to five others. All reach etcd and the coordinator. The output stands until the partition heals, and in three of five runs so did the feed, once with no problem in status. It has also shown with two against two and three against three of seven, and between two of three racks of four.

**Promise.** Partitions between working machines are routed round. The graph runs while two machines that take work reach each other. A feed that waits loses live samples beyond `--hold`.

**Cause.** `Partitions::update` takes it for overload, and sets no more aside, once it would need more than two machines and more than a third. It also chooses pair by pair, from both sides, so it passes that limit where one side alone would not.

**Fixed in part.** Machines are ranked. The worthiest stays, and all that it cannot reach go, so one group is left whole. Many complaints pass for overload only during their first four seconds. `tests/sim/failover/groups_test.cpp` parts two and three groups, among 7 to 25 machines, under a graph with no feed.

**Cost.** Overload that keeps many pairs from answering pings for that long now sets machines aside.

**What is left.** In the one run of the test since, five machines were set aside and the feed went on, but the output still stood. Its rewind needs feed rounds from before the partition, and too many of their shards were on machines that were set aside. Those count as down, so nobody reads them, though the coordinator's machine reaches both groups. It could, and could hand the rounds on. That has not been tried. The wrong guess was that choosing the right machines would be enough.

**Test.** `tests/system/failover/partition_between_two_groups_is_routed_round.py`.

**Found by** a tester of the core.
