# 2591: A head with a slow disk sealed its log, only to lead it again

**Promise.** A slow disk loses the logs that it follows with no pause, and keeps those that it leads while it can.

**Cause.** A disk that has just been left out of other logs still has their writes to finish. Meanwhile the backlog of the log that it leads can fill, and the head then cuts off its own disk as the laggard.
The coordinator sealed every log whose head was the laggard, and opened the next epoch under the same head.

**Fix.** A coded log whose other members make a quorum gets a successor instead, as it does when a follower lags. A mirror is still sealed, since its head serves readers from its own disk.
With `disk_step` at 20 ms, the feed was sealed for 5 of 40 seeds before, and for none after. Its writer is still held up for 0.2 s before the cut.

**Rejected.** More patience with the head's own disk. That would hide the seal, but hold the writer up for longer than a seal takes.

**A wrong guess.** That a recent change had caused it. It came and went with any change to the order of events.

With 17 of those 40 seeds, the output's log also paused at 10 s. That was [2620](2620-first-placement-for-other-machines.md).

**Test.** `Policy.AHeadThatOutrunsItsOwnDiskGoesOnWithNoSeal`, in `tests/sim/failover/policy_test.cpp`. It fails without the fix.

**Found by** `Policy.ASlowDiskLosesItsShardsWithNoPauseAndKeepsItsHeadAndNodes` at 2f75a12f.
