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

We built the relay, as a thread with its own loop so that an agent's other work never delays a frame. That was decided
by argument. Sockets in nodes were built later, as a prototype, and are measured below.

## What it showed

With 900 nodes on 8 machines on one host, all the relays together took 5% of the CPU. The first version ran at 19,400
rounds/s with greedy pacing while the yardstick gave 23,500 to 25,600. We suspected the relay's extra hops, but the
evidence was against it: with 2 machines, and so almost no crossings, it was no faster than with 8 under the same
settings (21,400 against 21,700 to 23,400), and the yardstick left as many cores idle as we did (25%).

One thread is a limit: a connection carried about 30 Gbit/s on this host, so a machine whose links to others need more
than that would need several relays. The observatory's need about 1.3 Gbit/s each.

## Both ways, measured

`experiments/links/README.md` is a small runtime with both designs, and with epoll or io_uring for
either. It has no disks, coordinator, rota or real network, and its README lists all that it leaves out. Every output frame was
checked. The designs ran in turn on one 32-core host **that was very busy**, with a load of 80 to 280, and up to 650
for the all-to-all. One design's rate varies by up to 4 times between runs, so trust the CPU, which is that of all
processes for one round. These are all the runs that finished; a time limit cut both series on 64 machines short.

| graph, machines | sockets | rounds/s | µs of CPU a round | MB |
|---|---|---|---|---|
| observatory, 8 | relay, epoll (chosen) | 16,876; 16,646; 9,666 | 793; 795; 896 | 372 |
|  | relay, io_uring | 17,103; 16,512; 13,468 | 796; 835; 817 | 376 |
|  | in nodes, epoll | 18,089; 18,636; 18,074 | 780; 809; 799 | 382 |
|  | in nodes, io_uring | 18,423; 13,050; 17,694 | 784; 790; 799 | 384 |
| observatory, 64 | relay, epoll (chosen) | 7,419; 3,286; 4,649; 3,653 | 1,515; 1,284; 1,292; 1,430 | 424 |
|  | relay, io_uring | 8,470; 4,317; 5,917; 2,920 | 1,479; 1,283; 1,302; 1,470 | 426 |
|  | in nodes, epoll | 7,679; 6,831; 2,032 | 1,456; 1,107; 1,400 | 428 |
|  | in nodes, io_uring | 3,286; 3,382; 2,838 | 1,463; 1,294; 1,401 | 427 |
| observatory, 600 | relay, epoll (chosen) | 1,419; 5,912; 1,882 | 4,061; 3,889; 3,750 | 907 |
|  | relay, io_uring | 5,554; 6,341; 2,352 | 3,795; 4,033; 3,863 | 914 |
|  | in nodes, epoll | 6,827; 6,785; 2,023 | 2,972; 3,432; 3,326 | 874 |
|  | in nodes, io_uring | 6,708; 4,106; 4,262 | 2,948; 3,544; 3,243 | 880 |
| all-to-all, 8 | relay, epoll (chosen) | 17,396; 23,659; 29,180 | 220; 194; 211 | 37 |
|  | relay, io_uring | 21,084; 25,829; 24,683 | 227; 210; 229 | 37 |
|  | in nodes, epoll | 14,614; 10,715; 15,391 | 916; 867; 938 | 536 |
|  | in nodes, io_uring | 16,103; 12,322; 19,276 | 789; 908; 764 | 537 |

- **On the observatory, sockets in nodes win a little.** On 600 machines they take 14% less CPU, in medians, and every run
  is below every run of the relay: each of the 615 connections carries one link, so a relay has nothing to batch and only
  adds wake-ups. On 8 machines the CPU is the same, and their rate was 7 to 10% above the relay's best. On 64 we can see no difference.
- **On the all-to-all the relay wins by far,** with under a quarter of the CPU and 1.6 times the median rate, on 28 connections
  against 924. Most of the gap in memory there is the prototype's doing: it gives every connection 260 KB to receive into.
- **io_uring gains nothing for the relay.** Its CPU is between 1% below epoll's and 8% above, in medians. A call already
  moves up to 32 frames of a link, so there are few calls to save. It saved 14% only where calls are many and small, with the
  all-to-all's sockets in nodes. We used plain sends and receives, without registered buffers or zero-copy.

The relay stays. It loses about a seventh at worst and wins four times at best, and it keeps the key from other people's
code. Sockets in nodes would also have to be made again after each kill, which the prototype does not attempt.
