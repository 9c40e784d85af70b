# 1520: A machine that was cut off deposed a sound coordinator

A machine that could reach etcd, but no other machine, made itself coordinator. Sound machines were then marked as down, and their nodes went back. Only time was lost.

**Cause.** Two rules said when the pulse is quick. The coordinator gave it every 45 ms if its machine had trunks, and otherwise every 100 ms. An agent whose connection had closed waited only 70 ms if the coordinator's machine ran some of a graph's nodes, but not all. If those nodes were a part of their own, there were no trunks, and the wait was shorter than the period.
The same held for a moment when the coordinator was given its first nodes.

**Fix.** Both go by one function of the map (`cluster/pulse_pace.hpp`). The coordinator changes its pace as soon as it has the map, and an agent counts the short wait from then.

**Wrong guess.** Orders with tickets (bug 1201) were suspected, since two of CI's seeds began to fail that day. The bug is older, and needs no order.

**Rejected.** Not counting a timeout as a hang-up would leave the bug where a firewall refuses connections.

**Cost.** Such a coordinator writes 22 pulses a second and not 10, as one with trunks does.

**Tests.** `Takeover.NorIfTheCoordinatorsNodesAreLinkedToNoOthers` and `Takeover.NorAsTheCoordinatorIsGivenItsFirstNodes`.

**Found by** the simulator: `--confined`, with the seeds 3110000511 and 3110001086 at 5a247431.
