# 2082: A disk that fills during a partition keeps a sound machine aside

**How it showed.** Of three machines, the coordinator cannot connect to one, which is set aside. Then the coordinator's disk fills. Nothing more is acknowledged, though the other two have room and reach each other. It is [1904](1904-partition-favours-a-full-disk.md) with the faults in the other order.

**Promise.** The graph runs, with no operator, while two machines reach each other and have disks with room.

**Cause.** `Partitions::update` ranks by `machine.up` before `disk_full`, and the machine that it has set aside is not up.

**Fix.** That of [2081](2081-lone-rack-is-kept-at-work.md). A full disk does not count for its side.

**Not chosen.** To rank `disk_full` before `up`. Any disk that filled would then turn a partition round, even among plenty of others.

**Cost.** One more failover, where the run stood.

**Test.** `tests/system/failover/disk_that_fills_in_a_partition_gives_way.py`.

**Found by** a tester of the core's fixes.
