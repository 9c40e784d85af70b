# Keeping frames in the cache when there are more nodes than cores

The observatory's arithmetic needs under 3 cores at 20,000 rounds/s (reference-kernels.md). The first runtime kept 24
busy, and was slower than bare processes that do nothing but move frames. It now runs at about twice their rate.

The tuning figures below are single runs of 1 to 2 s of the 900-node graph on 8 machines, **which did not check bytes**;
docs/performance.md has the checked ones. There were two hosts, both virtual machines of 32 cores: a Xeon that other work
kept busy, and an EPYC that ran nothing else, though its own host had other tenants. Compare only within a table.

## What the profile said

On the Xeon, 40% of the time was in the stages, where `mix` took 470 ns against 62 to 110 ns in the cache. 18 to 25% was
idle, with 50 tasks runnable. A turn cost about 26 µs beyond its rounds. The rings are 234 MB, and all of it is written
and read every 64 rounds, so each frame is fetched to be written, written back, and fetched again to be read.

## Tuning, which was not enough

| Xeon, busy; bare gave 22,000 to 28,000 | rounds/s | |
|---|---|---|
| as it was | 19,400 | 1.40 µs a node and round, 36 rounds a turn |
| huge pages for the region | 21,100 | kept |
| and `SCHED_BATCH` with nice 10 | 23,400 | 43 rounds a turn; nice was dropped, as it yields to any other work |
| runs of nodes pinned to single cores | | 1.11 µs, but only 21.6 cores busy |
| short slices for the relay, `SCHED_IDLE` leaves, software prefetch, no ASLR | | lost in the noise |

experiments/scheduling/kernel-tuning.patch has these switches. Next, a node was woken only when *all* its rings were
ready: a bell holds a bit for each thing that its sleeper lacks. Turns grew to about 50 rounds, though that was not
measured apart from the change of host. On the EPYC this gave 8,100 to 8,500 against bare's 8,400 to 9,700, and huge
pages made it 2 to 11% *slower*. That pointed at the memory's bandwidth, which no tuning would change.

## First design: hand the core on

A node that ends its turn pins the next to its own core and wakes it (src/link/scheduler.hpp). Links were mostly full, so the
order was against the flow: a reader empties a ring, and its writer refills it while it is warm. That saves one fetch of
the two. It gave 9,700 to 10,200 for the trees alone, and 10,000 to 10,900 with every node on the rota: 1.1 to 1.2 of bare.

## Second design: keep the links empty, and lend them memory

As long as each ring has its own memory, that memory is cold once in each pass. It can be shared only if most links hold
nothing, and greedy sources fill every link. So a small tree, a *branch*, runs on demand: its sources look at the ring
where the tree's frames leave, and write only what will fit there (src/agent/cell/crowding.hpp). A station's 13 nodes then
run one after another on one core, and their 12 links need six buffers, which the core's next station uses again
(src/link/loans.hpp). 768 of the 915 links are inside branches.

| EPYC, while its host was overloaded | rounds/s | µs a node and round |
|---|---|---|
| bare | 4,991 | |
| the kernel schedules | 4,035 | 3.73 |
| rota, with the flow, links full | 4,843 | 3.58 |
| and branches on demand | 6,015 | 3.05 |
| **and loans** | **10,331** | **1.91** |
| the same, but only branches on the rota | 8,823 | 2.19 |
| the same, with small pages | 9,735 | 1.99 |

A few minutes later, against no fresh control: branches a quarter of the size 8,530, three times the size 8,428, four
cores left free for the relays 9,938, without `SCHED_BATCH` 9,523, branches under `SCHED_IDLE` 8,676.

In a quieter hour bare gave 8,594 and this design 19,697 and 20,478. The machine with the two chains was idle 7% of the
time and the others 20%, so placement seemed to be at fault. It was not: counting nodes outside trees two or three times
evened that out and gave 19,065 and 19,300 (experiments/scheduling/cold-nodes.patch). One more core for each machine,
shared with its neighbour, gave 18,083; larger branches 17,203; small pages 18,089.

## What is left

A profile of the observatory on the EPYC, at 20,289 rounds/s on the day of this design, has 23% of the time idle, 27% in the stages, and
about 5% in copies and checksums for the network and the logs. Most of the rest goes into 330,000 switches between processes a second: 12%
in the kernel's own switch and wake-up, and a long tail of short functions, which we take to be waiting for a cold TLB. A turn is already
55 rounds, and the bound allows 64.

On the quiet Xeon at commit 9e1ffa0, a profile at 28,788 rounds/s had 31% of the time idle, 26% in the stages, 8% in the relays, and most of the
rest in switching between processes.

## The hub

100 feeds into one node gave 13,400. `mix` read 256 bytes of each frame in turn, which no prefetcher follows. Reading one
frame at a time gave 16,200, and asking for the next meanwhile 17,600 to 21,100. Then a profile of the hub showed 41% in
the kernel, waking 100 feeds one by one. On a rota it only marks them ready: 23,700. When it wakes one idle core, and the
node that starts there wakes the next, 24,200 and 26,800 (two at a time: 23,800 and 28,100). So a machine with a node of
64 links has a rota however few its nodes. That nearly doubles the CPU that the graph uses at full speed, from 6 cores to 11.

At commit 9e1ffa0 we asked the uneven graphs for 20,000 rounds/s. Over 300,000 rounds on an EPYC, three runs of each gave 19,990 to 20,003: the hub on 8 to 9
cores, the all-to-all on 6 and the Zipf graph on 11. Over 80,000 rounds on the Xeon the hub gave 18,320, 19,971 and 21,020. We did not find out why it fell behind.

## Elastic clocks on a shared host

The Zipf graph gave 18,800 under elastic pacing and 35,200 under greedy. Each of 8 agents believed that it had all 32
cores, and so ticked every 9 rounds. Agents now know which of them share cores, and elastic gave 34,500 against 32,800.

## What it costs

- The nodes of a branch have no clock of their own: they keep to the schedule, and otherwise follow the outlet's reader.
  Their links are empty, not half full, so a stumble inside a branch is absorbed by its outlet alone. Later, [deep links on a schedule](../clocks/following-the-feeds.md#what-was-in-the-way) were left to the clocks.
- Nodes are pinned. A stage that starts threads late, or that waits for a device, wants `agent --no-rota`, which is also
  the old design for comparison. Agents of *different* clusters on one host do not know of each other.
- A node frozen during its turn keeps its core from others for up to 40 ms.
- Other work on the same cores, even at the lowest priority, can halve the rate: see below.
- With fewer than 8 nodes a core and no hub, none of this applies. That includes the real 600 machines.

Not built: one buffer for a fan-out (few links here would use it), and receiving straight into the ring (copies and
checksums in the relays and agents are about 5% of the profile).

## Huge pages nearly cost a machine its place

The independent check found sound machines taken for dead in 4 of 6 runs of a 100-node hub on a busy host. Each silence
began exactly as a generation did, and lasted 0.5 to 1.4 s. The one long call there was `MADV_COLLAPSE`, on the agent's
loop. It now runs on a thread of its own, and the agent waits 100 ms for it at most. The four seeds then held under a like
load. We did not time the call itself.


## Strangers on the cores

While builds and sweeps at idle priority kept a load average of 70 to 200 on one host, the 900-node graph used under 7 of its 32 cores.
These runs checked every byte. Each cell is one run, and the load changed from minute to minute.

| rounds/s | heavy load | 2 to 37 tasks runnable |
|---|---|---|
| as built | 6,286 7,937 7,304 6,484 6,392 | 6,944 9,327 11,359 29,349 |
| `--no-rota` | 14,435 | |
| without `SCHED_BATCH` | 15,017 12,268 17,107 16,037 | 12,003 15,054 |
| `SCHED_BATCH`, except when called to an idle core | 18,144 17,240 | 12,145 15,562 13,775 19,023 |

We take the cause to be that a `SCHED_BATCH` node, woken on a core that the rota left idle, does not preempt a stranger there, and is pinned so
that it cannot go elsewhere. The last row mends that at two system calls for each such wake.

We held it back at first, since on the busy host the hub seemed to pay 20% more CPU for it. A quiet EPYC with 32 cores said otherwise, in alternation:

| rounds/s | always `SCHED_BATCH` | except when called to an idle core |
|---|---|---|
| observatory | 15,803 16,894 18,088 | 17,892 16,894 18,538 |
| observatory beside 4 busy loops | 12,562 12,718 13,029 | 14,630 14,800 15,296 |
| hub | 21,365 20,274 24,456 | 25,019 21,728 26,192 |

It lost no pair, so it is now the design. On 8 real machines of 4 cores, single runs could not tell it from the other, or from `--no-rota`.
