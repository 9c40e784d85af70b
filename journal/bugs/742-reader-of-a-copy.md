# 742: `read` and `status` of a copy of etcd were answered by the original cluster

**How it showed.** A snapshot was restored beside a live cluster, as a drill. With none of the copy's agents up, its status was clean and `read` gave the original's rounds. With one up, `read` still did.

**Cause.** Only orders and feeds waited for a pulse ([522](522-order-to-a-copy-of-etcd.md)). And a coordinator that is alone marks nobody as down.

**Fix.** An answer names the coordinator's last pulse, and is believed only if the client's own etcd has that. It also names the agents that the coordinator has never heard, which a client takes
for down. One that cannot reach the coordinator waits for a pulse instead (`linux/cluster/copy_check`).

**Test.** `tests/system/copies/reader_of_a_copy_is_not_served_by_the_original.py`, which was seen to fail without the fix.

**Cost.** Wire version 9. A new client of `--etcd` reads one more key, and asks the coordinator once more before it reads or feeds. It reads from no machine that the present coordinator has never heard,
and while there is no coordinator only after 2 s ([852](852-no-reads-with-a-full-etcd.md)).

**Found by** an independent tester of the operator's tools.
