# A stream has a home

**The problem.** [The list](the-list-of-receivers.md) tried any machine for any feed, and a stream is named by its command. But `--listen 0.0.0.0:7148` means another antenna on each machine.
A lost machine's feed so logged a neighbour's samples (4106), took a neighbour's port (4110), or awaited one hopeless listener after another (4105).

| option | why not, or why |
|---|---|
| Put the feed's name into the stream's. | The second receiver would fail to bind, or bind first and hear the neighbour. Stored streams would change their names. |
| Try only machines on which no feed has the same command. | The neighbour may belong to another run, or differ in `--station`. |
| **A stream to one address, whose node names a machine, is heard on that machine's host alone.** | Chosen. It is what the manual already said. |

`cluster/stream_home` has the rule. The coordinator asks it before it lists a machine, an agent before it takes up another run's stream, and a head before it asks another run's machines.
A multicast group or `standby = true` says that any machine hears the same. A name that the cluster does not know is ignored only if all its machines share one host.

Nobody then listens while that machine is down, so nobody can say that the antenna is silent. The head now takes a feed for silent if nobody listens, and nothing has come for `--hold`.

## What it costs

- A script that joins a group, with `machine =` and no standby, no longer moves to another host. The cluster cannot see into it.
- A drain of such a machine ends only when the antenna is silent, or the graph names another.
- Inputs that have equal commands and name no machine still share a stream, if they meet on one.
