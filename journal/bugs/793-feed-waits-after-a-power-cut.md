# 793: After a power cut a feed may wait for machines that stay off

**Open.** A feed's machines restart, and one stays off if it has four whole copies, or two or more if it is coded: the feed and its graph may wait, though three machines are up, and nothing is lost. Start one of them, or `forget` it; failing that, `seal --accept-loss`.

That falls short of P1. It is the cost of the fixes of [586](586-absent-member-uses-up-a-loss.md) and [709](709-four-whole-copies-end-short.md), which lost acknowledged input. A mirror of three [waits likewise](../recovery/one-absent-mirror.md).

**Cause.** Three of four copies acknowledge a round. So the absent one may have done that with two that have since gone back to snapshots, while the fourth lagged. The disks that are heard are then the same as after a mere power cut.

**What was tried.** The marks of 586, which let a coded feed go on without one member. Four copies cannot use them: a mark must outlast two old disks and an absent one, which takes all four, and it is needed just when one of those lags.

The [pledge](../recovery/pledges.md) that was tried for 712 gives the count: whatever lets three copies acknowledge must first be known in a fourth place. These are all the places, tried on paper.

| fourth place | why not |
|---|---|
| The fourth member, so that all four acknowledge. | The feed would stop for one slow member, and for a dead one as long as etcd is down. |
| etcd, or the fifth machine. | The test of 709 has both down, and the fourth member too, and demands that the feed go on. Two of five machines can well take etcd with them. |

That test then leaves the very disks that this one does, and demands that the feed wait. So no design passes both, and the choice is between two waits. The one that is kept ends with `forget`.

A coded feed on five with two away is the same: three restarted members deny the next round, two of them may be old, and the third may have lagged. On six or more it waits only if just two of those that are heard lack the last batch.

**The wait costs no live samples.** Receivers [keep them on a disk](../observatory/a-feed-that-waits.md) meanwhile.

**Test.** `tests/system/logs/four_copies_go_on_without_an_absent_member.py` and `coded_feed_goes_on_without_two_absent_members.py` beside it, which are expected to fail.

**Found by** the promise check (`depleted`, seed 66754), and a review of the documents.
