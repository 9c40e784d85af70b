# 4309: A switch flagged samples that waited on another machine

**Found** by the checker. The next recording's head flagged all before its own machine's samples, though a machine that was up had them.

**Cause and fix.** It is the first cause of [2985](2985-a-switch-from-a-waiting-feed-flags-samples.md), and was mended there.

**Test.** `GivingUp.AMachineThatStandsStillWhileTheNextRunStartsIsAwaited`, in `tests/sim/failover/receivers_test.cpp`.
