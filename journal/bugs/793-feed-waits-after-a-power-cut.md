# 793: After a power cut a feed may wait for machines that stay off

**Open.** A feed's machines restart, and one stays off if it has four whole copies, or two or more if it is coded: the feed and its graph may wait, though three machines are up, and nothing is lost. Start one of them, or `forget` it; failing that, `seal --accept-loss`.

That falls short of P1. It is the cost of the fixes of [586](586-absent-member-uses-up-a-loss.md) and [709](709-four-whole-copies-end-short.md), which lost acknowledged input. A mirror of three [waits likewise](../recovery/one-absent-mirror.md).

**Cause.** Three of four copies acknowledge a round. So the absent one may have done that with two that have since gone back to snapshots, while the fourth lagged. The disks that are heard are then the same as after a mere power cut.

**What was tried.** The marks of 586, which let a coded feed go on without one member. Four copies cannot use them: a mark must outlast two old disks and an absent one, which takes all four, and it is needed just when one of those lags.
A mark in etcd would do, but a feed would then wait for a slow member whenever etcd is down. That was not built.

**Test.** `tests/system/logs/four_copies_go_on_without_an_absent_member.py`, which is expected to fail. It has four copies; the coded case has no test.

**Found by** the promise check (`depleted`, seed 66754), and a review of the documents.
