# 5300: A head that returned kept samples that the log had had

**Seen.** With `--retain`, a head's agent was away for longer than the retention. Nothing was flagged, yet it came back with six kept rounds, which barred a drain and a deletion. It was in no release.

**Cause.** The first fix of [4104](4104-trimmed-flags-take-their-samples.md) took each new epoch or coordinator for a flag.

**Fix.** The stretch without flags begins anew only when the plan's count rises, and in the same write. [When samples may go](../observatory/when-samples-may-go.md) has what that leaves.

**Test.** `AreNoneWhenAHeadOrCoordinatorReturnsAfterTheRetention`, in `tests/sim/failover/receivers_test.cpp`.

**Found by** a trial of the fix.
