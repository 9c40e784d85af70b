# A drain is a failure that still answers

An operator needs to take a machine out of a running observation with no gap over a second. A planned move could be
gentler than a failover: copy the state ahead, and switch each node over at an agreed round. That would be a second way
to move nodes and a second way to move logs, used rarely and so tested rarely. It was not built.

Instead the plan marks the machine, and steering stops counting it as a place for work. Its nodes move by an ordinary
rewind, its logs by an ordinary seal, and its old rounds by the mender. It still answers, so both witnesses of a seal are
trusted, nothing has to be copied before the log reopens, and nobody waits for a timeout. The one new step is that a
drained coordinator writes its successor's name into the plan.

A drain gives way when fewer than two other machines are up: stalling the observation to honour it would help nobody.
That no longer holds once the operator [has been told to switch it off](a-release-is-final.md).

`bench/maintenance.py`, one run each, on a host that others kept at a load of 40 to 140 on 32 cores. The longest gaps, in
seconds, in output and then in acknowledgements; every byte was right.

| | 4 logged feeds, 5,000 rounds/s | the same at 2,000, with one node of 100 MB | 900 nodes on 8 machines, 10,000 rounds/s |
|---|---|---|---|
| nothing | 0.02, 0.02 | 0.06, 0.06 | 0.03 |
| drain a machine | 0.10, 0.04 | 0.58, 0.14 | 0.55 |
| drain the coordinator | 0.14, 0.04 | 0.46, 0.15 | 0.74 |
| switch either off | 0.01, 0.01 | 0.11, 0.11 | 0.03 |
| undo | 0.09, 0.02 | 0.41, 0.06 | 0.84 |
| add a machine, and rebalance | 0.17, 0.07 | 0.43, 0.16 | 1.29 |

The gap is the time to replay from the last checkpoint, plus the time to move the state and start the processes. So it
grows with state: a node of some hundreds of megabytes will pass a second, and that is when copying ahead would earn its
place. A rebalance may move most nodes at once, and passed a second with 900 of them.

The logs showed that a rebalance straight after a join cost two rewinds: old machines swapped nodes at once, and the new
one got its share when it had been up for three seconds. It now waits for that. The middle column was measured after this.
