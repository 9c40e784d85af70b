# 1260: A read of lost rounds waited for a forgotten machine

One of a feed's three holders was lost and forgotten, and a round was damaged on the other two. `read` never ended.

**Cause.** A round is called lost only once every holder has answered. A forgotten holder stays listed until the segment is whole, which this one could never be.

**Fix.** A holder that is down and forgotten counts as having answered. It stays listed, so if it does return with the round, the loss is called off.

**Cost.** None.

**Test.** `LostMachines.OneThatIsForgottenIsNotAwaitedBeforeARoundIsCalledLost`, which fails without the fix.

**Found by** a review of the simulator's untraced seeds.
