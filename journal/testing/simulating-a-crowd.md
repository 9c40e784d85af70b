# Simulating a crowded machine

**The problem.** The rota and the loans ([cache-and-cores.md](../frames/cache-and-cores.md)) carry every byte of the 900-node graph on one host, and no seed
ever reached them: simulated graphs had 6 nodes, and half of the logic lived in `src/linux`.

**What was done.** That half became `link/region_view`, which leaves only "rouse" and "pin" to the operating system. Making a share of the seeds crowded
would have changed or dropped runs that the hunt already had, so every eighth seed got a second run instead. With that change alone, 350 old seeds gave the same
counts of events and faults as before. Lowering the thresholds for crowding would have been cheaper than 10 to 40 more nodes, but would not have been the real code.

The agent takes back stuck cores every 20 ms, which turns most mistakes in the rota into stalls, and the run would still finish. So the `turns` check
looks just before it does so.

## Found by reading

- A node that handed its core on after a rewind pinned the next by its pid. That process had by then another seat or none, and after a long freeze
  the pid could be a stranger's. A superseded region now pins nobody. A node that is frozen between that check and the call can still do it once.
- A node frozen while it pinned the next had taken that one off the rota and not yet called it, so a node with no link to it stood still as well. The call
  is now written down first, and the agent rouses whoever has one. A window of a few instructions is left, which lasts until the node thaws or is replaced.

Neither could give a wrong byte, and nothing was found wrong with the loans.

## Found by the seeds

Two of the first 6,000 crowded runs (95 and 3345) rewound more than 20 times with no fault. A cut that one generation took as it ended lay 8 rounds ahead of where
the next began. A new coordinator had measured no rate, so any gain seemed worth a rewind, and the rewinds came too fast for it to measure one. It now
waits for the rate. Then 30,000 crowded runs passed, at 2d25da8, with 117,855 generations and 33.6 million turns that wrote to a borrowing link.

## Planted bugs

`sim/plant_bugs.py crowded`, trying seeds from 1:

| bug | first seed | check |
|---|---|---|
| give back a buffer that still holds frames | 1 | a replay differs |
| write on without extending the loan | 1 | a replay differs |
| borrow while the link's own slots hold frames | 1 | a replay differs |
| lend more buffers than a core has | 71 | a crash |
| give a buffer back to the wrong core | 15 | a replay differs |
| size the buffers for the last link, not the largest | 6 | `same-bytes` |
| borrow for a link that holds frames at a cut | 5 | a replay differs |
| forget a branch's sources when its outlet has room | 5 | `finishes` |
| hold a branch's sources too far back | 2 | `finishes` |
| let a node with two ports into a branch | 39 | `finishes` |
| lose the nodes that an idle core takes over | 9 | `turns` |
| leave a core busy with nobody on it | 1 | `turns` |
| make a node ready and wake no core | 1 | `turns` |
| wake no core after losing one's own | 15 | `turns` |
| pin a node after a rewind | 349 | `turns` |

Two of them were at first "caught" by seed 95, which is how that fault was noticed; the script now tries crowded seeds with nothing planted too.

Two more were **missed** in 6,000 seeds, and have tests of their own instead. Holding a branch back to the very end only leaves stragglers, whom the coordinator
does not wait for. And the run of rewinds, put back at a later commit, did not recur.

## Real threads

In `tests/unit/link/real_threads_test.cpp`, ThreadSanitizer caught a buffer given back with relaxed order, and a node that did not look again before it slept stopped
the graph. Ending a loan with a plain store and not a compare-and-swap went unseen there, so one more test does nothing but extend and end loans. With that bug it
read 148,365 wrong frames in a second.
