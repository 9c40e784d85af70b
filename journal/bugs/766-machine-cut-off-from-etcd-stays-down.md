# 766: A machine that cannot reach etcd does not learn of a new coordinator

**Open.** One machine alone loses its way to etcd, and it or another then ceases to coordinate: it counts as down for as long as the cut lasts, and nothing is lost. Mend the cut; status names the machine.

On three machines, one more failure then stops the graph, which falls short of P1 in the list of promises.

A source that sends, such as `receive`, cannot begin on such a machine either, since a client finds its log in etcd. If one dies there, its standby takes over. With no standby the feed waits for as long as the cut lasts. The simulator met that once in 3,000 seeds of `--sources`.

**Cause.** An agent learns of a new coordinator only from etcd, or from the one that it follows. The new one dials nobody.

**Why it is open.** The coordinator would have to call on machines that are down, and they would have to believe a map that they cannot check against etcd. That check is what keeps a copy of a cluster away from the original. It has not been built.

**Test.** `tests/system/failover/machine_cut_off_from_etcd_rejoins.py`, which is expected to fail.

**Found by** an independent tester of the log.
