# 766: A machine that cannot reach etcd does not learn of a new coordinator

One machine alone lost its way to etcd, and it or another then ceased to coordinate. It counted as down for as long as the cut lasted. On three machines, one more failure then stopped the graph, which falls short of P1.

A source that sends, such as `receive`, could not begin on such a machine either, since a client finds its log in etcd. With no standby the feed waited. The simulator met that once in 3,000 seeds of `--sources`.

**Cause.** An agent learnt of a new coordinator only from etcd, or from the one that it followed. A new graph, and a source's first plan, came only from etcd.

| option | verdict |
|---|---|
| The coordinator calls on machines that are down. | A copy of the cluster would call on the original's, with a map that descends from theirs. On paper. |
| An agent asks its peers who coordinates. | Safe, but the graph and the source would each need a remedy of their own. On paper. |
| It reads etcd through a peer. | A coordinator that can read believes that it has etcd, so nobody would replace it, and it could decide nothing. On paper. |
| **It reads and writes etcd through a peer.** | Built, as one more `Store` (`cluster/store_bypass`). Nothing above it has changed. |

**Fix.** After a read has failed, an agent asks some other agent to try, at most once a second. If that works, and its own next try still fails, all its calls go that way until its own works again. A source asks its own agent.
A call whose connection is lost has an unknown result, which every caller already allows for.
At first a coordinator simply carried on in that way. It now lets another take over first, since it would otherwise stall whenever its peer did.

A copy stays away from the original: an agent asks nobody until it has seen its own etcd written to, it names its term, and it names the very process that it wants.

**What is left.** An agent that starts behind the cut knows no peer, and cannot tell that it is no copy. It waits for etcd.

**Tests.** `CutFromEtcd`, `tests/system/failover/machine_cut_off_from_etcd_rejoins.py` and `tests/system/sources/source_starts_on_a_machine_cut_off_from_etcd.py`. Both scripts were seen to fail without the fix.
The simulator has two planted bugs for it, and a lasting fault that kills a source behind such a cut.

**Found by** an independent tester of the log.
