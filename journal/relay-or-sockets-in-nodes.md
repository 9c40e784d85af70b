# Nodes see only shared memory; a relay owns the sockets

## The problem

A link between machines needs TCP. Either each node owns a socket for each such link, or one relay on each machine
carries all of them. Our yardstick, a bare program that runs the same graph with no logs, checkpoints or recovery, does the first.

## The trade

A socket in the node saves two wake-ups each way, and a link's rate is its bound over its round trip. Against that:

- A 32 x 32 corner turn of 64-byte frames would make a send and a credit for each of 1,024 links in each batch. A relay
  puts all the links between two machines in one message.
- Nodes run other people's code. With a relay they never hold the cluster's key or a socket.
- Reconnecting, checksums and encryption are in one place, and a node is a loop over rings and nothing else.

We built the relay, as a thread with its own loop so that an agent's other work never delays a frame. We did not build
sockets in nodes; the bare yardstick is that design without the rest of the runtime, and is what we compare against.

## What it showed

With 900 nodes on 8 machines on one host, all the relays together took 5% of the CPU. The first version ran at 19,400
rounds/s with greedy pacing while the yardstick gave 23,500 to 25,600. We suspected the relay's extra hops, but the
evidence was against it: with 2 machines, and so almost no crossings, it was no faster than with 8 under the same
settings (21,400 against 21,700 to 23,400), and the yardstick left as many cores idle as we did (25%).

One thread is a limit: a connection carried about 30 Gbit/s on this host, so a machine whose links to others need more
than that would need several relays. The observatory's need about 1.3 Gbit/s each.
