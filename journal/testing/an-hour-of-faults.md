# An hour of faults

**The question.** Does anything grow in a long night? Earlier soaks had no guest and no audit, restarted every agent in turn, which hides a leak, and left the judging to the eye.

**The method.** `bench/soak.py` runs a logged feed through eight hops on six machines, at 2,000 rounds/s with a minute's retention, and a guest of three hops. Each minute it starts an audit of the last 5 s, and strikes within a second:
a node killed, a machine frozen for 3 s, restarted, or wiped, or etcd restarted. The first coordinator and one other agent are never struck. Both outputs are compared with the oracle.
It fails if the median of any measure grows by 15% from the second quarter of the run to the last. It had four cores of a Xeon, which other benchmarks and compilers wanted too.

## The first hour, at b6d18e0a

All 7,200,000 rounds of both outputs were right, through 28 rewinds, and all 60 audits said `identical` at the first try.

| the median of each quarter | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| memory of all machines, MB | 532 | 585 | 701 | **792** |
| the coordinator's own | 107 | 140 | 163 | **178** |
| the other agent's that was spared | 51 | 62 | 81 | **112** |
| the clients' | 21 | 25 | 42 | **46** |
| descriptors | 549 | 542 | 555 | 543 |
| threads | 183 | 184 | 186 | 198 |
| disk, MB | 4,315 | 4,282 | 4,307 | 4,379 |
| files | 2,365 | 2,418 | 2,510 | 2,503 |
| etcd's keys, with tombstones | 27 | 42 | 57 | **73** |
| etcd's values, kB | 60 | 64 | 66 | 69 |
| etcd's file, MB | 0.4 | 0.5 | 0.6 | 0.6 |

**Memory grew, but nothing leaked.** We walked the coordinator's heap through `/proc` each minute. What was in use stayed at 18 MB, in about 12,000 blocks, while 78 MB lay free, and 70 more at the ends of 25 threads' heaps.
Agents tell malloc to keep what is freed, since a page fault for each buffer costs too much. So each thread kept as much as its worst stumble had taken, and an hour brings ever worse ones.

| the way | why not |
|---|---|
| a lower threshold for trimming, or fewer heaps | Both change what every frame costs. |
| `malloc_trim` alone | It leaves the ends of the other threads' heaps, which were half of it. |
| **each minute, that on the listener's thread; and each worker drops the pages at the end of its own heap** | A worker that gets no more jobs keeps what it has. |

Clients are left as they are. A `feed` cannot grow beyond its window of 32 MiB, and a receiver should not stop for this.

**Tombstones grow, and still do.** Each piece of an audit leaves 0.3 kB in etcd and a file of 1 kB on each machine. The live plans stayed under 2 kB. To drop an audit's tombstone would let an old etcd,
or a machine that was away, bring the audit back, with its hold on trimming. An audit each minute for a year would take 160 MB of etcd, so we left it, and the benchmark counts them apart.

## With memory given back

The second hour was on a later build, and a host that was busier still. All 7,200,000 rounds were right, through 25 rewinds, and no audit had to be repeated.

| the median of each quarter | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| memory of all machines, MB | 378 | 394 | 379 | 381 |
| the clients' | 13 | 19 | 19 | 19 |
| descriptors | 548 | 538 | 542 | 548 |
| threads | 170 | 182 | 180 | 189 |
| disk, MB | 4,345 | 4,347 | 4,328 | 4,316 |
| files | 2,357 | 2,451 | 2,461 | 2,501 |
| tombstones | 7 | 22 | 37 | **52** |
