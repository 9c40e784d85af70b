# 1988: Reports pile up in the kernel, and a log stays closed for minutes

**How it showed.** A crowded seed failed `outlasts`, once the simulated card had been [mended](../testing/where-the-checks-look-away.md). One machine's card was slow for good. A feed that it headed stayed closed for 100 s, and the machine counted as up throughout.

**Cause.** An agent skips a report if 16 KiB are queued, but it cannot see what the kernel has taken. That seed's sockets took 480 kB, which at the connection's share of the card is minutes of reports.
So the machine was never silent, and never said anything recent. With 32 kB in its sockets, the same seed passed.

**Fix.** The coordinator closes an agent's connection when its reports have been over a second old for ten seconds on end. The agent dials again, and its next report is fresh.
A connection is spared while a recovery awaits a plan on it, since that may be large.

**Rejected.** A small buffer for the socket: it would also slow the plans and graphs that a recovery sends there.

**Cost.** Such a machine dials again every ten seconds or so, and is taken for dead if that takes too long. Each step that needs its word may still take that long.

**Test.** `SlowReports.DoNotPileUpInTheKernelAndKeepALogClosed`. It has not been tried on real sockets.

**Found by** the simulator.
