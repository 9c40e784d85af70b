# 5105: Another run took the room of the bridge

**Seen.** A guest filled the disks as far as it was allowed. The recording showed a bridge of 60 s and no problem, yet a pause of 25 s had 15 s flagged.

**Cause.** A receiver leaves 256 MiB free beyond the recordings' claim. Other runs left the claim and the bridge, but not that margin, so the bridge was short by it.

**Fix.** They leave the margin too, on each disk where a receiver could write at all.

**Cost.** Such a disk has 256 MiB less for other runs.

**Left.** Repairs, and a recording that fits, may still take the margin. So a disk with less than the margin free has no bridge, and status does not say so.

**Test.** `AnotherRunLeavesTheBridgeWithTheMarginThatReceiversKeep`, in `tests/sim/failover/receivers_test.cpp`.

**Found by** a trial.
