# One account of load, for nodes, shards and `check`

## The problem

Spare machines made the correlator slower. On 19 real machines with 16 antennas, the three that had no feed took in 2.9 Gbit/s, where the others moved 0.9 to 1.35.
On one host, the busiest of 38 machines moved 3.77 times what the busiest of 32 did, for the same corner turn of 32 feeds. `check` had promised 1.1 times the mean.

There were three accounts. Placement thought that a head moved two frames, and saw no shards. The choice of ensembles saw heads and shards, and no nodes. So each found the same machines idle, and filled them.
`check` spread the shards evenly, which nothing else did.

## What was built

`graph/account` has a `Load` for each machine, with bytes in and out apart, and a `Capacity` that prices it. Nodes are placed against it, then each ensemble is the machines to which its shards add the least strain.
`check` makes the same two calls as the coordinator. The coordinator draws the account up only in a step in which it has something to choose.

Bytes below are in frames a round. With ten shards, a feed's machine must send 2.29: nine sevenths as shards, and its spectrum. Only what comes in can be shared out.

**One account was not enough.** A machine with no feed sends nothing, so by its times it can take in as much as the others move both ways. With the account alone, the most that one of 19 took in was 2.7 with 4 cores, 3.4 with one,
and 4.3 on one host, where bytes are cheap. That is right only if the prices are, and they are guesses. So where there are more machines than feeds, none may take in more than if there were just as many.
The limit is a price of 200 ns for each further byte, so that a graph that cannot keep to it is still placed sensibly. At 100 ns, one case in the tests went a shard over.
Nodes get a lower limit, the mean and one node more, so that each spare machine has one engine and its share of shards, and not two engines and an empty disk.

| feeds on machines, by the account | most in | most out | most in and out | ms to place |
|---|---|---|---|---|
| 16 on 16 | 2.26 | 2.33 | 4.57 | 7 |
| 16 on 19 | 2.18 | 2.29 | 4.17 | 9 |
| 64 on 64 | 2.42 | 2.52 | 4.71 | 9 |
| 64 on 75 | 2.23 | 2.29 | 4.27 | 7 |
| 128 on 150 | 2.25 | 2.29 | 4.30 | 8 |
| 512 on 600 | 2.20 | 2.57, an output | 4.35 | 15, and 6 for the ensembles; 3 after a failure |
| 512 on 8 | 148 | 149 | 294 | 10 |

Measured on one host, the busiest of 38 now moves 0.95 times what the busiest of 32 does. For 16 antennas on 19 agents with addresses of their own, `check` said that the most in and out would be 1.43 and 1.50 Gbit/s, and the sockets counted 1.45 and 1.53.

**Each direction has a price of its own.** A network card carries as much one way as both, and a tunnel costs the same for either. For a machine that declares nothing we take a wire that carries three quarters of its total one way.
With the total alone, 64 feeds on 48 machines had one take in 5.8; now 3.7, for 5% more in and out together.

**Engines.** `correlator` wrote one for each machine, so 75 engines had one channel or two. It now writes no more than there are inputs, if those can do the arithmetic. Shards are a seventh of a frame, and even out what is left.
We did not try more and finer engines, since they would thin every link and the table leaves them little to gain.

## Slow machines

Shares in proportion to measured bandwidth [lost once](following-the-bottleneck.md#8-unequal-machines-unequal-shares-no-gain), because the measurements were noise. So a claim to be slow is believed, and a claim to be fast is first divided by 1.25.
Without that, a machine that claimed a fifth more took in 2.37 against 2.00. Claims still decide who gets a feed.

A spare machine below 0.8 of the median stands by. The graph is placed with and without such machines, and they are left out unless the busiest machine would be 5% slower. To leave them out always was wrong for graphs that need their cores.
Nothing records the choice: a slow spare with no node is simply the last to get a shard. With speeds drawn evenly from 1.6 to 4 Gbit/s, all the spares stood by among 19, 75 and 150 machines, and none among 600.
All of this is from the model, and was not run on unequal machines.

## Nodes that belong together

Placement now moves **units** (`graph/units`), since moving one node at a time cannot take a pair anywhere.

- A feed is one with a node that deals its frames out. On one host the prices alone would part them.
- A cut link makes the rounds of its tightest cycle of waits take a round trip. That is its own bound, or the delay of a loop. Links with fewer than 16 such rounds are joined, the tightest first, unless the unit would be slower than the cut,
  or machines would be left empty for a rate that is safe anyway. Four nodes with one link of bound 2, on 2 machines, made 14,000 to 17,000 rounds/s. They now make 36,000 to 53,000, and 37,000 to 56,000 with the two ends pinned together, in turn on a host with a load of 100.
- A link whose two ends each have more than 48 is counted as cut and then ignored. That leaves a few thousand of the whole array's 132,000, and is what makes it quick. A small corner turn can still be gathered onto one machine, and a large one cannot.

Gathering stops at a third place too, before the first join that adds strain, and the groups are then packed heaviest first. Otherwise it must join engines to one another just to come down to one group for each machine.

## The observatory

Both placements, judged by the new account. A cell is *the most frames in and out of one machine / µs a round on the busiest*.

| graph | machines x cores | before | now |
|---|---|---|---|
| observatory | 8 x 4 | 8 / 96 | 8 / 96 |
| observatory | 64, 200 and 600 x 1 | 8 / 191 | 8 / 191 |
| observatory | 8 on one host | 13 / 30 | 13 / 30 |
| live-512 | 8 x 4 | 199 / 2044 | 199 / 2044 |
| live-512 | 10 on one host | 156 / 1221 | 147 / 1221 |
| live-512 | 64 x 1 | 23.5 / 582 | 23.5 / 585 |
| live-512 | 200 x 1 | 10.3 / 247 | 10.6 / 245 |
| live-512 | 600 x 1 | 8 / 191 | 8 / 191 |

Its busiest machine is now one that heads an output, which sends two copies and serves a reader. The old account had counted one copy.

## What it does not know

Other runs on the same machines, the copying of checkpoints, and the real round trip, which it takes to be 0.2 ms, or 0.1 on one host.
