# Placement: a depth-first deal and a short annealing, not METIS

Placement runs during failover, so it has a few milliseconds. A link between machines costs far more than a node's
arithmetic, and what limits a graph is its busiest machine, not the total. The obvious tool is METIS, so that was measured
against a simple method of our own.

All figures but the times are from the model in `src/graph/load.hpp`, **not from running the graphs**. Its constants are
estimates: about 2 µs at each end of a 4 KB link between machines, against 0.6 to 1.2 µs for a node. Our method optimises that
model and METIS only sees its weights, which favours us. A cell is *links cut / busiest machine's CPU in µs a round / its
busiest direction in KiB a round / most feeds on a machine / ms to place*. Times are the best of three on a shared host
(load 6 on 32 cores). `experiments/placement/run` repeats it.

| graph | machines | ours | METIS k-way | METIS recursive |
|---|---|---|---|---|
| observatory | 3 | 10 / 315 / 28 / 0 / 2.0 | 10 / 320 / 36 / 0 / 0.6 | 17 / 329 / 48 / 0 / 0.5 |
| observatory | 8 | 21 / 135 / 36 / 0 / 1.8 | 22 / 147 / 48 / 0 / 1.5 | 17 / 144 / 52 / 0 / 0.8 |
| observatory | 64 | 108 / 30 / 20 / 0 / 2.2 | 109 / 45 / 36 / 0 / 7.0 | 83 / 56 / 68 / 0 / 2.1 |
| observatory | 600 | 615 / 18 / 20 / 0 / 1.6 | 308 / 24 / 32 / 0 / 17.6 | 617 / 18 / 20 / 0 / 5.3 |
| live-8 | 3 | 7 / 54 / 28 / 3 / 1.3 | 8 / 59 / 28 / 3 / 1.7 | 7 / 66 / 28 / 3 / 0.5 |
| live-8 | 8 | 17 / 31 / 24 / 1 / 1.6 | 19 / 38 / 36 / 1 / 3.9 | 18 / 31 / 24 / 1 / 1.0 |
| live-8 | 64 | 72 / 12 / 16 / 1 / 0.0 | 15 / 22 / 20 / 1 / 8.3 | 44 / 27 / 24 / 1 / 2.2 |
| live-8 | 600 | 72 / 12 / 16 / 1 / 0.1 | 15 / 22 / 20 / 1 / 8.2 | 44 / 27 / 24 / 1 / 2.2 |
| live-512 | 3 | 9 / 1594 / 792 / 192 / 2.0 | 12 / 1580 / 804 / 192 / 2.5 | 8 / 1594 / 792 / 192 / 1.9 |
| live-512 | 8 | 14 / 604 / 312 / 64 / 2.0 | 14 / 604 / 312 / 64 / 7.5 | 17 / 789 / 400 / 88 / 3.1 |
| live-512 | 64 | 75 / 113 / 60 / 9 / 2.3 | 80 / 108 / 96 / 8 / 34.7 | 85 / 153 / 96 / 12 / 9.1 |
| live-512 | 600 | 617 / 22 / 28 / 1 / 2.6 | 529 / 58 / 80 / 1 / 142.7 | 535 / 69 / 88 / 2 / 29.7 |
| feeds-2048 | 3 | 30 / 1252 / 80 / 0 / 2.2 | 34 / 1238 / 92 / 0 / 2.0 | 35 / 1225 / 116 / 0 / 1.7 |
| feeds-2048 | 8 | 43 / 503 / 72 / 0 / 2.3 | 46 / 492 / 120 / 0 / 2.3 | 45 / 492 / 120 / 0 / 2.7 |
| feeds-2048 | 64 | 110 / 103 / 72 / 0 / 2.8 | 110 / 103 / 96 / 0 / 7.9 | 99 / 139 / 140 / 0 / 5.6 |
| feeds-2048 | 600 | 929 / 46 / 68 / 0 / 3.7 | 954 / 52 / 80 / 0 / 43.9 | 1092 / 52 / 80 / 0 / 13.5 |
| all-to-all | 3 | 64 / 55 / 2 / 0 / 1.7 | 700 / 224 / 17 / 0 / 1.2 | 686 / 233 / 17 / 0 / 0.3 |
| all-to-all | 8 | 924 / 111 / 9 / 0 / 2.2 | 924 / 111 / 9 / 0 / 1.9 | 919 / 131 / 10 / 0 / 0.6 |
| all-to-all | 64 | 1055 / 28 / 2 / 0 / 0.1 | 0 / 29 / 0 / 0 / 3.4 | 1051 / 28 / 2 / 0 / 1.1 |
| all-to-all | 600 | 1056 / 14 / 2 / 0 / 0.1 | 0 / 29 / 0 / 0 / 3.4 | 1051 / 28 / 2 / 0 / 1.1 |
| chain | 3 | 2 / 14 / 4 / 0 / 0.5 | 2 / 15 / 4 / 0 / 0.1 | 2 / 15 / 4 / 0 / 0.0 |
| chain | 8 | 7 / 9 / 4 / 0 / 0.5 | 4 / 11 / 4 / 0 / 0.2 | 7 / 9 / 4 / 0 / 0.1 |
| chain | 64 | 30 / 9 / 4 / 0 / 0.0 | 12 / 9 / 4 / 0 / 0.5 | 24 / 9 / 4 / 0 / 0.2 |
| chain | 600 | 30 / 9 / 4 / 0 / 0.1 | 12 / 9 / 4 / 0 / 0.5 | 24 / 9 / 4 / 0 / 0.1 |
| hub | 3 | 2 / 97 / 8 / 0 / 1.5 | 82 / 213 / 328 / 0 / 0.3 | 84 / 216 / 336 / 0 / 0.1 |
| hub | 8 | 7 / 104 / 28 / 0 / 1.4 | 99 / 238 / 396 / 0 / 0.3 | 80 / 210 / 320 / 0 / 0.1 |
| hub | 64 | 63 / 186 / 252 / 0 / 1.0 | 99 / 238 / 396 / 0 / 0.5 | 86 / 219 / 344 / 0 / 0.3 |
| hub | 600 | 100 / 239 / 400 / 0 / 0.1 | 99 / 238 / 396 / 0 / 0.6 | 88 / 222 / 352 / 0 / 0.4 |
| zipf | 3 | 4 / 73 / 4 / 0 / 1.6 | 3 / 76 / 4 / 0 / 0.3 | 4 / 79 / 4 / 0 / 0.1 |
| zipf | 8 | 12 / 31 / 6 / 0 / 1.5 | 11 / 30 / 4 / 0 / 0.7 | 11 / 36 / 4 / 0 / 0.3 |
| zipf | 64 | 64 / 29 / 35 / 0 / 1.6 | 54 / 50 / 66 / 0 / 2.2 | 74 / 50 / 66 / 0 / 0.7 |
| zipf | 600 | 187 / 50 / 66 / 0 / 0.1 | 61 / 50 / 66 / 0 / 3.5 | 133 / 50 / 66 / 0 / 1.3 |

## How it got there

1. **Deal a depth-first line into runs, then move single nodes downhill**, each machine capped at 1.15 of its share. It took
   0.1 ms and matched METIS on the full observatory on 3 and 8 machines. It lost on the hub (100 links cut on 8 machines
   against 80), on 600 machines (871 against 617) and with 8 logged feeds on 3 machines (60 KiB against 28).
2. **Let a node join a full machine if that makes the machine less busy**, as a leaf does when it saves its parent a
   connection. The hub went from 100 links cut to 7, and 600 machines from 871 to 615. The price is that a hub's leaves
   gather on its machine: the other machines keep only one node each.
3. **Anneal for about 2 ms.** The two cross-linked chains were being cut lengthwise, which no single move repairs. With 8
   logged feeds on 8 machines the busiest CPU went from 49 µs to 32, 29 and 27 at heats of 0.5, 1 and 2. We kept 2, and
   keep the result only if it beats the start.
4. A test then found 146 nodes on one machine of 8: six runs each 5% short had made the seventh long. Capping a run by its
   first planned share fixed that, and cost something elsewhere (2,048 feeds on 64 machines went from 88 µs to 103).

## Why not METIS

It cuts fewer links on many machines, but often by leaving machines empty or one machine overloaded: on 600, with 512
logged feeds, its busiest machine has over twice our load. It took up to 143 ms. It also cannot hold nodes in place, which
failover and `machine =` both need, so a second method would have been needed anyway.

## Known weaknesses

- The all-to-all on 8 machines stays in a poor local minimum (111 µs, where gathering it on one machine gives 29).
- No machine is left empty while there are nodes to go round, even where fewer machines would mean fewer hops.
- Memory is not counted.
