# Quiet, deep links, and a few watchers

## The problem

On 150 real machines, 66fdb0d made 5,400 to 8,200 rounds/s of 128 antennas, under half of what a bare program moved there. Asked for 9,000, it saved 4,949 and 1,221.
Counting messages showed three causes, none of them bytes.

1. Messages followed timers and pairs: a 20 ms beat, a 25 ms keep-alive on every trunk, and a second mesh of pings. At 512 on 600 that is 26,000 a second for each machine, where 1,700 would carry its frames.
2. Links held 0.1 s. Some cloud machine always stands still for longer, and all 150 waited for it.
3. A machine that stood still for 0.1 s was set aside, which rewound all 150, and made the next look sick.

## What was built

| change | why this way |
|---|---|
| A trunk holds frames until it has 48 KB, or a quarter of the link's lead, or for as long as those rounds should take. | The last makes the timer follow the links: a tight loop is as quick as before, and a deep link waits up to 0.75 s. Frames of 4 KB or more wait for only a 64th, since each turn of their node fills a message. |
| Each trunk's first message after a quiet spell has another size. | Otherwise a filter bank's 500 trunks all fill in the same round, for ever. |
| Keep-alives go to eight watchers, in other racks where there are any, and to the other peers once a second. | A dead machine is then missed as soon among 600 as among 16. The peers still need some, to find a pair that is cut off. |
| The prober pings the members of its logs, and peers whose trunks are silent. | It was a full mesh that dialled again every 4 s. |
| A report names the watched peers, and the three slowest others. | It named all, which made 12 MB/s at the coordinator. |
| `correlator --latency`, 3 s by default. | Half goes to the corner turn, and half to the links into the outputs' nodes. A second costs 82 MB at each end of an antenna's links. |
| Patience with a machine is half of what the links hide between it and the outputs, and at most 1 s. | Its feed waits for it however deep the links are. |
| A head keeps its frames back to the latest cut, and more while the machine has memory to spare. | A run that was behind decoded its own feeds from shards, and so fell further behind. |

## Figures

`bench/array` runs the real agents in the simulator. At 512 on 600, with slowed clocks, the mean machine sends 1,018 messages a second: 605 on trunks, 323 for logs and 76 pings. A report has 742 bytes.
`tests/sim/failover/deep_links_test.cpp` holds the rest: a machine among 36 sends under 100 messages a second more than among 12, and stumbles of 0.7 s move nothing and leave no gap of 50 ms.

## What went wrong

- At first the allowance for a late report was the whole cluster's, so one stumbling machine made the coordinator patient with the output's machine, which nothing hides. It is now each machine's own.
- Fifty agents that started together never joined: each etcd login costs a bcrypt, and those that timed out logged in again, 1,109 times in all. With one login in flight for each they take 6.1 s and 61 logins.

## Left

Connections are still made while nothing fails: the prober dials one peer again at each tick, to find firewalls that spare old connections, and each fetch of snapshots dials.
