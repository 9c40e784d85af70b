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

## Losing the coordinator while etcd is slow

Every agent that misses the coordinator polls etcd, and learns of the next by fetching the whole plan. While etcd has cores to spare that is no trouble to
the one that takes over. In two runs at 100 rounds/s, with the host's load near 500, it was: once live machines were called down, and once etcd did not answer `status` at all.
So we gave etcd one core, shared with two busy loops, and killed the coordinator.

| | a successor after | live machines called down |
|---|---|---|
| the roll call goes on until no new machine has called for 0.6 s | none in 12 s | |
| also, all but the first nine in turn rest for four times as long as their last poll took, 2 s at most | 1.8 s | 2, with 3 rewinds |
| the same, resting 1.8 s at most, and the roll call waits 2.4 s for the next | 1.7 s; 1.7 s | none; none |

The last is what is built. The output had no gap over 0.11 s in those two runs. The price is that among 600, a machine that dies together with the coordinator is
replaced 2.4 s after the last of the others has called, and not 1.25 s after the takeover. Both times shrink with the cluster.

## Noticing a silent machine

The coordinator waited six report periods, which is 0.9 s among 600, so gaps would have grown with the cluster. It now waits one period and
475 ms, which lets a report be equally late at any size: 0.625 s among 600. The thresholds for its own pauses and for a closed connection
had to be kept above one period. We measured no alternative. On 300 real machines no sound one was taken for dead in the run with faults.

## Left as it is

- Two thirds of the coordinator's time is in the kernel, for 4,000 reports a second and their answers. Nothing of ours takes over 4%.
- The plan is 81 KB of its 1 MiB, and the loss of a machine added about 30 bytes.
- `status` took 0.3 s, of which 0.19 s is waiting for fresh reports.
- When the coordinator dies, every agent polls etcd and fetches the next plan whole: about 2,000 requests and 76 MB in 5 s, with no gap in the output.
- Each agent fetches the graph from etcd, once a run.
