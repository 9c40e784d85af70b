# 1980: A disk that returns after `seal --accept-loss` closes the feed

**How it showed.** A feed is sealed without its three machines, and nothing is fed since. One of them returns with later rounds. The feed closes, and the whole run waits for a second `--accept-loss`.

**Promise.** A machine's return needs no operator.

**Cause.** The fix of [1200](1200-forced-seal-replaced-acknowledged-rounds.md) seals the epoch again. One disk cannot show where it ends, and the plan that it brought knew nothing of the order.

**Fix.** The tail notes that its loss was accepted, and the order stands for that epoch. If the end cannot be shown within a second, it is guessed again, with all that can be read.
That guess is no more final than the first, so the next disk is heard too.
After a `recover` it was at first left to the operator, since a guess then bars the run. That gained nothing: the order had barred it already, the operator could only repeat it, and the bar is lifted either way once every disk is heard (`NeedNotBeOrderedAgainAfterARecovery`).

**Cost.** A field at the end of a tail's record. The run pauses for a second or two. If it is fed before a second disk brings yet more, those rounds become a fork.

**A second cause.** A power cut just after the feed had closed, and before the disk's plan was taken in, left its rounds as a fork, though nothing had been fed. A sweep of the cut's moment showed it only within the first 5 ms.
The recovery waited for the new tail's seal, which after a power cut waits for the evidence of every machine that is up. That included the returning one, which is behind until its plan has been taken in. After 10 s the recovery gave up, and forked.
It had allowed for that only if the machine was a member of the tail. Now it waits for no seal that the members' processes cannot vouch for. The test is `APowerCutAsADiskReturns`.

**Test.** `NeedNotBeOrderedAgainIfOnlyOneDiskReturns` and the next, in `tests/sim/recovery/guessed_ends_test.cpp`.

**Found by** the author of that fix, who listed it as a cost.
