# 712: One absent disk holds the runs up after `recover`, if other machines have restarted

**Open.** A power cut takes etcd, and one machine does not come back: no run takes input, and nothing acknowledged is lost.
Start that machine, or `forget` it; a mirrored feed that was open on it then takes `seal --accept-loss` too, and you go on as a new run.

That falls short of E6 in the list of promises. It is the cost of the fix of [581](581-old-disks-hide-an-epoch-among-five.md), which was the worse bug.

**What was built, and undone.** Plans [pledged](../recovery/pledges.md) that four disks would know of any later epoch, so that one absent disk and two old ones hide nothing. Large clusters then went on, but gave wrong answers in other cases. That entry says what a second try needs.

**Why nothing less will do.** Take five machines and an open feed. In one history the power fails, etcd is lost, and m0 stays off. In the other only m3 and m4 fail at that moment, and m0, m1 and m2 go on and acknowledge
more, as P1 promises. Then the same happens, and m1 and m2 come back from snapshots of that moment, which F1 allows. The four disks that are heard are the same in both, bit for bit, and no process is left that knows.
To take the next round in the first is to give a wrong answer in the second. So one of E6, P1 and F1 must yield, and this is the one with an operator at hand.

These were tried on paper.

| way out | why not |
|---|---|
| Pledge in small clusters too. | That is P1 yielding: a feed would wait whenever all but three fail at once, with no operator at hand. |
| Wait only if two machines have restarted, since among five an epoch has three disks. | A drain makes a pair of it, out of the others' sight (581's case `pair`). And a power cut restarts all. |
| Each agent writes the time to its disk, or notes a counter of each peer's. | That exposes a snapshot from before m3 and m4 failed, but none from between then and the next epoch. |
| Tell a restored folder by its inodes or their times. | A snapshot of the device keeps both. So does an original that returns after its copy has served. |
| Go on, and keep a fork if the absent disk has more. | No round is lost, but a plain `read` has exited 0 short, and one round was acknowledged with two contents. That is 581. |

Only a counter that outlasts both etcd and a restore, such as a TPM's, would tell the two histories apart.

**The wait costs no live samples.** Receivers [keep them on a disk](../observatory/a-feed-that-waits.md), unacknowledged, until the end is known.

**Test.** `tests/system/recovery/recovery_goes_on_with_one_absent_disk.py` is expected to fail.

**Found by** the promise check (`etcd-loss`, seed 441119).
