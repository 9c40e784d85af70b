# 1342: A slow path was found one pause too late

After changes that only shifted the simulator's timing, two tests of slow paths had a feed wait 1.24 s and 1.5 s, where under 1.2 s and 1.5 s are allowed. The first failed on four seeds of six.

**Cause.** A feed was charged for lost time only when frames came. On a slow way they come in ever larger batches, so the verdict waited for the end of the longest pause yet.

**Fix.** While the way is slow and a sender is writing, the pause that is under way counts too. No one pause counts for more than a third, as before, so a single stumble still moves nothing.

**Gain.** On six seeds the waits are 1.02 to 1.06 s, and 1.04 to 1.36 s.

**Cost.** A head may be moved whose third pause in a row would have ended with all the lost time made up.

**Tests.** `Policy.SoIsOneThatAnotherMachineSendsTo` and `AHeadThatIsSlowToReachItsQuorumIsMovedThoughADiskLagsElsewhere`, unchanged.

**Found by** those tests.
