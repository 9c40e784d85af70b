# One plan in etcd, and a coordinator with no lease

## The problem

Something must notice a dead machine, move its nodes and seal its logs, in well under etcd's shortest lease of 2 s, with
600 machines, and without etcd's load growing with the cluster or the rate.

## The options

1. **Every agent holds a lease and watches etcd.** The usual way. Detection takes at least 2 s, and an etcd outage looks
   like the death of every machine. Rejected without building it.
2. **Each log's holders and each node's neighbours detect and repair by themselves**, with a key each. No special role,
   but a machine's failure becomes 128 separate races, and nobody has the whole picture that a rewind needs.
3. **One coordinator, elected by compare-and-swap, and one value for all decisions.** Built.

Agents send the coordinator their whole state every 25 ms (less often beyond 100 machines), and it answers with its whole
wishes. No message has to arrive, and a new coordinator needs no history. Safety comes only from the compare-and-swap on
the plan, so two coordinators at once are harmless, and failure detection can be as hasty as we like: a closed
connection, or half a second of silence.

## Who watches the coordinator

An agent that stops hearing it cannot tell which of the two is cut off, and if it simply took over, one isolated machine
could depose a healthy coordinator again and again. We considered asking other agents first. Writing a pulse to etcd ten
times a second is simpler: an agent takes over only if the pulse has stopped too, and a coordinator that hears no other
machine stops its pulse. In steady state etcd therefore sees about 21 requests a second from the whole cluster, plus one
every 2 s from each client, and one for each `status`: its counts are written down before they are shown, because the
first version let `acked` fall back by a second's worth when the coordinator and a feed's holders died together.

## What it costs

The plan is one value, so each change is sent whole to every agent, and it is limited to 1 MiB. Each failure adds a
segment to the logs that it touches, until retention trims them or [the plan is full](when-the-plan-fills.md).
