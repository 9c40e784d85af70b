# 4113: Half a flag was logged as a sample

**Found** by a trial with real VDIF whose packets have 125 values of a channel. The log differed from what `unpack` prints.

**Cause.** The collector filled gaps by the byte, and a flag is a pair. The filter bank took the half for -128.

**Fix.** The collector gives up the other half of a pair that a gap splits. It vouches for that byte, or its receiver would keep it for good.

**Test.** `Receiving.AGapThatSplitsAPairHasAllOfItFlagged`, in `tests/sim/failover/receivers_test.cpp`. The simulator's oracle now refuses half a flag.
