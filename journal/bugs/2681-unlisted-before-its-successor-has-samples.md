# 2681: A machine that was down was unlisted before its successor had any samples

**Promise.** The log waits 10 s for a machine that is down, if no other has its samples.

**Cause.** Such a machine leaves the list once the log has reached its successor's samples. A receiver that has just begun hears, but holds everything back until its stream is proven, and so reports none.
Any move of the log then passed for having reached them, and what only the absent machine had was flagged with no wait.

**Fix.** Only a mark that was made while a hearing receiver reported samples counts.

**Found by** reading, while tracing [2500](2500-machine-that-is-set-aside-loses-its-samples.md). The simulator's receivers held nothing back, and now do.

**Test.** `Receiving.AMachineThatIsDownIsAwaitedWhileItsSuccessorsHoldAllTheirSamplesBack`, in `tests/sim/failover/receivers_test.cpp`.
