# 4106: Another antenna was logged when a machine was lost

**Found** by a trial. Four antennas sent to four machines, all with one command. One machine went off, and its feed went on with a neighbour's samples.

**Cause.** Its receiver was tried on another machine, where the equal command named the neighbour's stream. An agent that restarted offered its stream to every such feed too.

**Fix.** [A stream has a home](../observatory/a-stream-has-a-home.md).

**Tests.** `Unicast.*`, in `tests/sim/failover/receivers_test.cpp`.
