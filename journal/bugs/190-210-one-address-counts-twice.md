# 190, 210: One machine answered for several members of a quorum

Two agents advertised one address (190), or a router delivered a head's connections to the wrong member (210). One disk then counted
several times, status was clean, and acknowledged input was lost.

**Cause.** The handshake proves the cluster's key and nothing more, and no message said whom it was for.

**Fix.** The first message of a connection names the agent that it is meant for, by its incarnation, and any other agent closes it. An incarnation is random
for each start, so it also tells a cluster from a copy of it, which has the same key, runs, names and disks.

| connection | checked by |
|---|---|
| replication, appends, reads, repairs, snapshots and records | `core/run_router.hpp` |
| a writer's detour | the member, which then names the head |
| trunks | `link/relay.cpp` |
| pings | `agent/session/prober.cpp`, so a machine whose address leads elsewhere is set aside |
| requests | the coordinator |
| archive workers | the agent that would start one |

A coordinator ignores a report whose map is not of its own history, and an agent reports only to one that [writes to its own etcd](326-agents-of-a-copy-call-the-original.md).
A second live agent at one address is also refused: it stays down, and status names both machines.

**Tests.** `tests/system/logs/one_address_counts_once_in_a_quorum.py`, `tests/system/security/acked_input_survives_misrouted_members.py`, `tests/sim/logs/misrouting_test.cpp`, and `Roll.ASecondAgentAtOneAddressIsRefusedWhileTheFirstLives`.

**Cost.** The protocol changes, by up to nine bytes in those messages. A client must have heard of an agent's restart before it can use that agent.

**Found by** the review that listed the known bugs at c29404f.
