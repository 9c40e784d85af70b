# What grows with the square of the cluster

Before the run on 600 machines we read the control paths for anything that every machine does about every other, and tried them on one
host: 600 agents, one more that only coordinates, the observatory's 900 nodes and 512 feed clients, at 20 rounds/s with all files in memory.
The host was busy with other work, so processor times are rough. Each figure is from one run.

| | before | after |
|---|---|---|
| etcd, undisturbed | 284 requests/s, 0.29 cores | 36 to 106 requests/s, 0.06 to 0.15 cores |
| etcd, in the 4 s after a machine is killed | 21 MB/s sent, 0.62 cores | 2 MB/s, 0.14 cores |
| etcd, with every client held up | 6,670 requests/s, 4.3 cores | 1,816 requests/s, 1.4 cores |
| a new plan, to each agent | 81 KB | about 100 bytes |
| the coordinator | 0.19 cores, 627 descriptors | 0.22 cores, 630 descriptors |

## Plans go out as patches

The plan lists every machine and log, every agent gets it, and a failure makes three or more. That is 48 MB each through the coordinator's one network
card, with its directives queued behind. Loopback hides this; at 3 Gbit/s it would be 0.13 s a plan, at each step of a recovery.

A list of changed machines and logs would need code for each field, would still carry the placement, and would carry every log when `--retain` trims them
all. Instead zstd compresses the new plan with the old one as its prefix. Across the loss of a machine, that gave 103 bytes from zstd's own command, against
23 KB for the plan compressed alone, which is what an agent gets if it has missed one. With every log trimmed as well it was 1.5 KB. The patch has a checksum, and the agent ends up with the very bytes that are in etcd.

## Clients ask in proportion to their number

Each client asked for the plan every 2 s, and every 50 ms while held up. A client that is getting on well has no use for a new plan, and one whose head
has changed is disconnected or waits, so both periods now grow with the number of logs: to 10 s and 256 ms for the observatory. Up to 100 logs they are as they were. A feed that
loses its head pays up to 0.2 s more to find the next. The clients begin together, so the resting period has a random part.

We first slowed a client by how long etcd had taken to answer it, which would have cost a lone client nothing. But etcd had cores to spare,
answered in 3 ms, and used 6.4 of them for 8,639 requests/s. A fixed bound is also simpler.

## The roll call lasts while machines arrive

A new coordinator gave all machines 1.25 s to find it, which each does by fetching the plan from etcd. In a run at 100 rounds/s, with the host's load
near 480, it called at least three live machines down. We take it that they were still in etcd's queue. The roll call now ends only once no new machine has
called for as long as a silence is tolerated.

## Left as it is

- Two thirds of the coordinator's time is in the kernel, for 4,000 reports a second and their answers. Nothing of ours takes over 4%.
- The plan is 81 KB of its 1 MiB, and the loss of a machine added about 30 bytes.
- `status` took 0.3 s, of which 0.19 s is waiting for fresh reports.
- When the coordinator dies, every agent polls etcd and fetches the next plan whole: about 2,000 requests and 76 MB in 5 s, with no gap in the output.
- Each agent fetches the graph from etcd, once a run.
