# Trusting what is in etcd

The plan names the graph, and a graph carries code, so anybody who could write to etcd could run code on every machine.

**Signatures, not a MAC.** Readers must check the plan, and must not be able to make one. So values are signed by
Ed25519, and the read-only key carries the public half. This also gave a wrong key its message: the first thing that any
command does is read the plan.

**Replay.** A signature does not stop somebody writing an old plan again. Agents order plans by etcd's revision, so it
would count as the newest, and could reopen an epoch that has been sealed. Two designs were weighed; only one was built.

- *A signed counter in the plan.* A running agent refuses a lower one. But an agent that has just started has nothing to
  compare with. It could take over from the old plan, and count up past the others on a fork of it.
- *Signing the slot.* etcd counts the writes to each key, and records the revision that created it. No writer can set
  either. The plan is signed with both, so it is sound in exactly one place, and checking needs no memory. Chosen. The
  price is that it leans on etcd beyond the `Store` interface, so the simulator does not run it; its tests use a real etcd.

**Repair.** Refusing a bad value is safe, but one stray write would then end all failover for the night. Letting an agent
write back the plan that it remembers is not safe, since that may be stale. etcd's history settles it: under the bad
values lies the last true plan. Whoever finds it may write it again. The search goes 32 writes deep, and fails if history
was compacted in between; the coordinator looks ten times a second, and we keep at least 256 revisions.

**Deletion is not repaired.** A deleted key starts its count again, and looks like a new cluster. Processes that have seen
the old plan refuse the new one, and carry on as if etcd were down. Whoever can delete can do it again at once, so the
remedy is etcd's own roles.

**Surprises from a real etcd over TLS.** A client died of SIGPIPE at exit, because TLS says goodbye on a socket that
`cancel()` had shut; sessions now end on a thread that blocks signals. And under TLS 1.3 a missing client certificate
shows only as silence after a good handshake, so that message now names the option.

**Losing etcd under load** (`tests/support/follow_guide.py`: three namespaces, TLS, `--encrypt`, four logged feeds at 2,000
rounds/s, one run on a busy host). The longest gap in the output was 0.02 s with etcd's leader killed, and 0.02 s over 15 s
with all three members killed. Unplugging a machine that had both an agent and etcd's leader cost 2.6 s, which includes
etcd's election and our one second of patience with a silent member. All 83,179 rounds were right.
