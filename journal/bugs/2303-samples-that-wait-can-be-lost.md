# 2303: Samples that wait for a closed feed can be lost to one more failure

**Open.** None of these samples had been acknowledged.

| case | what happens | why it stays |
|---|---|---|
| the default | The only receiver dies before half its hold is used, or loses its last second. | Whatever it has not yet written has no other copy. To spool sooner would shorten that time, but [adds a stream to the head's disk](../observatory/a-feed-that-waits.md#considered) at every failover. A standby is the second copy. |
| `away` | The feed opens while the only machine with a spool is down. Those rounds are flagged after 10 s. | A machine that is dead looks the same. To wait for it would stop the graph until somebody came, and then fill the other antennas' disks. |
| `unheard` | etcd and the head's machine are off, and there is no standby. | Nobody can choose another place. If all machines listened unasked, each would take in every antenna whose head it cannot reach, and could crowd out its own. |

A run that never takes input again never logs its spool either. The files stay until it is deleted, but no command reads them. That follows from [712](712-one-absent-disk-holds-a-recovery-up.md) and [761](761-absent-coordinators-bar-every-run.md), whose tests show the feed that stays closed.

**Promise.** A wait of the cluster costs no samples while the receiver's disk has room (docs/digitisers.md).

**What was tried.** None of the changes in the table was built. Of the same list, [2302](2302-no-receiver-starts-without-etcd.md) and [2304](2304-head-that-overflowed-takes-the-feed-back.md) were mended.

**Test.** `tests/system/sources/samples_that_wait_are_never_lost.py`

**Found by** the developer who wrote the spool.
