# 2302: No receiver starts without etcd

**How it showed.** A power cut takes etcd's data, and the machines return. Nothing listens until somebody runs `recover`, and all that time is flagged. So it is while etcd is merely late, and when a receiver or its agent dies while etcd is away.

**Promise.** A wait of the cluster costs no samples while the receiver's disk has room (docs/digitisers.md).

**Cause.** An agent started sources only by a plan in force, and `receive` needed the plan and the graph from etcd before it read a packet.

**Fix.** Both are in the machine's folder too.

- An agent that has had no plan in force for a second keeps running the live receivers that its stored plans gave it (`InterimReceivers`). The next plan in force takes them over or ends them, by the hand-over that a recovery already had.
- A source's `receive` that gets no plan within a second begins by the stored one (`StoredRun`), and spools. It sends only once etcd has given the plan, and then as one that was [started on a closed feed](../observatory/a-feed-that-waits.md).

An outdated plan can thus log nothing: no head admits that receiver's token until a plan in force has a place for it. No message or stored format has changed.

**What was rejected.** To let such receivers ask etcd as often as any client with no plan. A thousand would ask 50,000 times a second during `recover`. They take the pace that the stored plan's size allows.

**Cost.** About two seconds pass after the agent's start before packets are read, of which the kernel holds what it can of the second. An agent without etcd reads every run's plan file once.
A machine that has missed a run's end receives its stream until it reaches etcd, and holds its port. Such a spool knows nothing of the room that recordings have claimed, so it may take up to half of the free disk.
Lone packets that it lacks among what it spooled before etcd answered are not fetched from a standby.

**Test.** `tests/system/sources/receiver_starts_without_etcd.py`

**Found by** the developer who wrote the spool.
