# 4105: The loss of one antenna's machine stopped the array

**Found** by a trial. The antenna was never flagged while its machine was off.

**Cause.** Other machines were tried in turn, and could not bind the address. Each was awaited for 10 s, and the next came after 3.

**Fix.** [A stream has a home](../observatory/a-stream-has-a-home.md): none is tried, and a feed to which nobody listens counts as silent. See also [4108](4108-standbys-that-cannot-start-are-awaited.md).

**Test.** `Unicast.AnAntennaWhoseMachineIsLostIsFlaggedAndTriedNowhereElse`, in `tests/sim/failover/receivers_test.cpp`.
