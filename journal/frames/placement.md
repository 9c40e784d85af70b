# Placement: lower the busiest machine, by two cheap methods and not METIS

The methods here still stand. The model has [since been changed](one-account-of-load.md) to count shards, and bytes in and out apart; the figures
below are in the earlier one.

## The problem

What limits a graph is its busiest machine, not the total. The first design balanced the nodes' arithmetic and priced a
4 KB frame between machines at 2 µs for each end, which is about right on loopback. On small cloud machines it held the
observatory to between 3,000 and 7,000 rounds/s, and four times the bound hardly helped. Those rates mean that a frame costs each end
about 20 µs of a core, against 1 µs for a node, so an even share of the nodes is the wrong aim.

## The model

`src/graph/capacity.cpp` has it. A machine's round takes the longest of three times:

- **processor:** its nodes' work, and 5 ns for each byte that it sends or receives, over its cores;
- **wire:** the same network time over the square root of its cores, so 10 µs a frame with 4 cores, or 3.2 Gbit/s in and out together;
- **disk:** 1 ns a byte.

A log's head receives and sends each frame once, and its backup receives it. When all machines have one address they
share a host: a byte between them costs 0.4 ns, and they share its cores and its disk. Memory is a limit and not a time: a
machine may have 512 MiB a core or 1.25 times its share, whichever is more, since agents do not say what they have.

The 5 ns and the square root were chosen by eye from the first three rows below. The other four were not used for that.
All seven are runs of the first design on real machines, from [the figures of the time](../frames/earlier-figures.md).

| graph | machines x cores | the model's rounds/s | measured |
|---|---|---|---|
| observatory | 8 x 4 | 6,100 | 6,779; 7,089 |
| observatory | 64 x 1 | 3,900 | 3,054; 3,334 |
| observatory | 200 x 1 | 5,900 | 4,120 to 6,121 |
| 8 logged feeds | 8 x 4 | 8,800 | 13,122; 12,055 |
| 64 logged feeds | 64 x 1 | 4,500 | 5,077 |
| 200 logged feeds | 200 x 1 | 3,800 | 3,936 |
| 512 logged feeds | 200 x 1 | 1,800 | 1,804; 1,959 |

On machines with fast networks the model overprices links, and will then give up some balance of work for nothing.

## Three designs against a bound

These figures are **from the model, not from running the graphs**. Our methods optimise it and METIS only sees weights,
which favours us. A cell is *machines used / the most KiB that one sends and receives in a round / the most µs of CPU /
**µs a round on the busiest***. No placement can beat the bound: it is the larger of an even share of the unavoidable load,
and the cheapest company for the worst node, which is a minimum cut. The last column is the best of three, on a shared
host with a load of about 50. `experiments/placement/run` repeats it all.

| graph | machines x cores | first design | METIS k-way | now | bound | ms to place |
|---|---|---|---|---|---|---|
| observatory | 8 x 4 | 8 / 64 / 440 / **165** | 8 / 72 / 485 / **185** | 8 / 28 / 248 / **72** | 64 | 11 |
| observatory | 64 x 1 | 64 / 48 / 258 / **258** | 64 / 60 / 323 / **323** | 64 / 28 / 152 / **152** | 152 | 11 |
| observatory | 200 x 1 | 200 / 32 / 169 / **169** | 195 / 52 / 273 / **273** | 200 / 28 / 152 / **152** | 152 | 21 |
| observatory | 600 x 1 | 600 / 28 / 152 / **152** | 291 / 40 / 210 / **210** | 600 / 28 / 152 / **152** | 152 | 55 |
| live-512 | 8 x 4 | 8 / 804 / 4937 / **2068** | 8 / 788 / 4838 / **2027** | 8 / 792 / 4857 / **2037** | 1983 | 9 |
| live-512 | 64 x 1 | 64 / 140 / 852 / **852** | 64 / 136 / 771 / **771** | 64 / 108 / 649 / **649** | 593 | 11 |
| live-512 | 200 x 1 | 200 / 100 / 554 / **554** | 200 / 88 / 477 / **477** | 200 / 48 / 274 / **274** | 190 | 21 |
| live-512 | 600 x 1 | 600 / 40 / 217 / **217** | 521 / 60 / 321 / **321** | 600 / 28 / 152 / **152** | 152 | 18 |
| live-8 | 8 x 4 | 8 / 44 / 252 / **113** | 8 / 32 / 182 / **82** | 8 / 24 / 154 / **62** | 48 | 9 |
| live-64 | 64 x 1 | 64 / 40 / 223 / **223** | 64 / 52 / 281 / **281** | 64 / 24 / 129 / **129** | 105 | 13 |
| live-200 | 200 x 1 | 200 / 48 / 262 / **262** | 109 / 112 / 593 / **593** | 200 / 28 / 146 / **146** | 146 | 15 |
| feeds-2048 | 8 x 4 | 8 / 140 / 1160 / **360** | 8 / 132 / 1108 / **340** | 8 / 84 / 816 / **216** | 172 | 25 |
| feeds-2048 | 600 x 1 | 600 / 76 / 403 / **403** | 594 / 88 / 460 / **460** | 600 / 76 / 403 / **403** | 403 | 72 |
| hub | 8 x 4 | 8 / 36 / 275 / **93** | 8 / 404 / 2115 / **1039** | 1 / 8 / 135 / **34** | 34 | 11 |
| all-to-all | 8 x 4 | 8 / 16 / 111 / **53** | 8 / 16 / 110 / **53** | 1 / 0 / 30 / **7** | 5 | 8 |
| zipf | 8 x 4 | 8 / 14 / 98 / **36** | 8 / 11 / 85 / **29** | 8 / 11 / 84 / **28** | 25 | 5 |
| chain | 8 x 4 | 8 / 12 / 69 / **31** | 5 / 12 / 69 / **31** | 8 / 12 / 69 / **31** | 20 | 1 |

**On machines of one core the observatory is at its bound, which is 6,600 rounds/s.** A sector has seven links, and any
company for it costs more than it saves. More machines cannot help; faster ones, or a graph with smaller fan-ins, would.

## How it got there

The first design, under its own cheaper prices:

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

With true prices that had a gap of up to 2.6 times on the observatory, and more on the all-to-all. What closed it:

5. **Gather as well as deal.** Linked groups join, cheapest first, until there is one for each machine. On 8 machines a
   deal must put the 50 nodes with the most links among a hundred others; gathering makes whole subtrees, and leaves the
   knots small machines of their own. Dealing stays, since gathering makes lumps, and logged feeds need even shares.
6. **Sixth powers in place of squares and caps.** The caps on work and on feeds were what forced the bad placements. A high
   power needs none: no move can pay that makes the busiest machine much busier.
7. **Backups go where they add the least strain.** They had gone to the machines with the least to write, which were
   exactly those with no feed and the most links.
8. **Machines may stay empty,** if using them all would miss the graph's rate and fewer are 1.25 times as fast. For the hub
   and the all-to-all this is the whole gain: they were never in a poor local minimum, as we had thought, but each machine
   had to have a node. Otherwise all are used, so that one machine's loss moves few nodes.

On one host the new placement is nearly the old one, and we could measure no change. The observatory on 8 machines, in
turn, on a host with a load of 45 to 85: 6,801, 6,842, 6,665, 7,893 and 6,560 rounds/s before, and 6,551, 6,648, 6,970 and
6,273 after, at 0.75 to 0.94 µs of CPU a node and round for both. That is too noisy to show a change of under 10%.

## Machines that differ

Sixteen cloud machines of one size sent 0.9 to 4.4 Gbit/s each, and the correlator went at the pace of the worst
([following-the-bottleneck.md](following-the-bottleneck.md)). So an agent may declare its network and its disk, which replace the square root and the 1 ns.
Nodes are dealt out by how fast each machine would be with all the work and all the logs, where they had been dealt by cores. Polishing alone is a poor
remedy for a wrong deal, since moving a feed without its filter bank only adds a crossing.

They are declared and not measured by the agent. What matters is a machine's share while all the others send too, which no agent can find by itself at its
start, and a virtual card's stated speed says nothing about it.

## Why not METIS

It lowers the total cut at equal weights, which is not our aim, and it loses on the busiest machine in all but two rows.
It took up to 143 ms. It also cannot hold nodes in place, which failover and `machine =` both need.

## Known weaknesses

- Memory is still guessed from the cores, and all cores count as equally fast.
- A graph on few machines leans on them: when one is lost, its nodes go to an empty machine if there is one, but otherwise
  the rest of the placement stays as it was until a `rebalance`.
- The copying of checkpoints is not counted.

## The rules in full

Spare machines help. With more machines than feeds, those without a feed take engines and shards off the others, but none takes in more than it would
if there were just as many. When a machine is lost, its feed goes to one of them.

Machines that differ are measured. `tidelock agent --network-mbit 2500 --disk-mb 400` caps what one is counted on for. At a `submit` or `rebalance`,
feeds go to the fastest machines, and a slower one is given less. A spare machine that has less than 0.8 of the median network **stands by**, with no nodes and no shards,
unless the run would be slower without it. `status` names it (`standing_by` in `--json`), and it takes work when others are lost. A claim of up to 1.25 times the median brings a machine hardly any more work,
since measurements vary by that much. Give the figures to all agents or to none, and give what a machine sustains
while the others are busy too, which [the campaign](../../docs/performance.md#measuring-your-own-cluster) measures. `check --network-mbit 4000,4000,2500,...` shows what they will lead to.

Two nodes are kept on one machine if the link between them holds so few frames, or is in a loop with so little delay, that a trip across the network would limit the rate.
