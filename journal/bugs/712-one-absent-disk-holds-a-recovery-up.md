# 712: One absent disk holds the runs up after `recover`, if other machines have restarted

**Open.** A power cut takes etcd, and one machine does not come back: no run takes input, and nothing is lost. Restarts keep counting for as long as it stays off. Start that machine, or `forget` it; a mirrored feed that was open on it then takes `seal --accept-loss` too, and you go on as a new run.

That falls short of E6 in the list of promises. It is the cost of the fix of [581](581-old-disks-hide-an-epoch-among-five.md), which was the worse bug.

**Why no fix is possible.** Take five machines and a stopped run. In one history the power fails, etcd is lost, and m0 stays off. In the other, m0, m1 and m2 first go on by themselves and acknowledge
more, as P1 promises; then the same happens, and m1 and m2 come back from snapshots, which F1 allows. The four disks that are heard are the same in both, bit for bit, and no process is left that knows.
To go on in the first is to give a wrong answer in the second. So one of E6, P1 and F1 must yield, and this is the one that costs only time, with an operator at hand.

**A second look** tried these on paper.

| way out | why not |
|---|---|
| Wait only if two machines have restarted, since among five an epoch has three disks. | A drain makes a pair of it, out of the others' sight (581's case `pair`). And a power cut restarts all. |
| Each agent writes the time to its disk, and disks that stopped together are believed. | So do snapshots that were taken while the power was off, which is when they are taken. |
| Tell a restored folder by its inodes or their times. | A snapshot of the device keeps both. |
| Go on, and keep a fork if the absent disk has more. | No round is lost, but a plain `read` has exited 0 short, and one round was acknowledged with two contents. That is 581. |
| Acknowledge nothing in an epoch until four disks know of it. | That is P1 yielding: a feed would wait whenever two of five are down, with no operator at hand. |

Only a counter that outlasts both etcd and a restore, such as a TPM's, would tell the two histories apart.

**Test.** `tests/system/recovery/recovery_goes_on_with_one_absent_disk.py`, which is expected to fail.

**Found by** the promise check (`etcd-loss`, seed 441119).
