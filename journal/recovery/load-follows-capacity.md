# Load follows capacity

## The problem

Work was dealt out evenly on machines that differ sixfold, and slowness was judged by where frames wait. The remedy was to call the machine down, which made a backlog and a repair, and so the next machine looked slow.
With networks 70% full a run did not come back from the loss of a rack ([2530](../bugs/2530-recovery-sets-sound-machines-aside.md)).

## What was built

| rule | why |
|---|---|
| The account takes each machine's [measured](../frames/measuring-a-machine.md) speed, in and out apart (`coordinator/health/speeds`). One that has shown only a floor is taken to be as fast as is usual. | The first placement, the orphans of a lost machine and every new ensemble then follow capacity, with nothing declared. |
| No speed counts for more than 1.6 times the usual, or than about three times what the schedule needs. | On a starved host the first trial is noise. One placement put three feeds on one machine, and left three idle. |
| A slow machine is relieved of its work, and stays up. | What it has stored needs no repair. |
| It counts as down only while its reports come late. | A seal waits for the word of each member that is up. Behind a very slow card in the simulator, that held a feed for 10 s. |
| No network is blamed while three are full, or after a move until the run is steady again, for at most a minute (`coordinator/nodes/demand`). | Every sound machine has a queue then. The second half needs no gauge, and gauges are least sure just then. |

## Figures

64 antennas on 75 real machines of 4 cores, flat out, with antennas that move with their heads, 25 s counted. The machines were even that day: 2.1 to 2.9 Gbit/s, and the worst 1.0 to 1.8.

| | rounds/s | rewinds | longest gap, s |
|---|---|---|---|
| the bare program | 30,051; 24,568 | | |
| 0327ea23 | 17,241; 20,120 | 5 | 1.1; 0.7 |
| placed by measured speeds, and nothing moved afterwards | 25,941; 23,319 | 0 | 0.3 |

That build had other changes too, and the rule for laggards was off in it. So the gain is not all the placement's.

## The balancer, first try

It moved shards off a full machine by successors, and then the cheapest nodes whose move made the slowest machine 15% faster, once the run had lost half a patience. In the simulator, with 18 feeds on 21 machines:

| 90 s of the trace of real machines, two seeds | seconds behind at the end | rewinds | machines called down |
|---|---|---|---|
| only the rules for sick machines, with no excuse for a backlog and no rule for laggards | 65.7; 37.7 | 11; 5 | 7; 3 |
| the controller, and the excuse | 37.8; 10.0 | 3; 4 | 2; 2 |

The aim is under 1 s, so both miss it. The caps began after the first placement, so placing by measured speeds has no part in either row.

- In the seed that was traced, two feeds moved 4 s after the caps began, and the run then kept its rate until a machine slumped 45 s later. That machine's gauge showed no limit in the 3 s before a rule for sick ones relieved it.
- After the loss of a rack, with all cards alike, it moved feeds six times in 17 s, and the run ended 30 s behind. Some machines showed limits of under half what they had just delivered, probably since they waited for full peers.
  With no move of a node for 45 s after a loss, it moved only shards, and two sound machines were then relieved.
- With it, the older tests of slow machines pass without the rule for laggards.

On [real machines](../frames/balancing-on-real-machines.md) that were even, it gained nothing. A log that sends to its quickest members was not built.

## The balancer in use

It replaces the rule for laggards. Real processes, replaying the trace, showed what the simulator had not:

| seen | change |
|---|---|
| A coordinator that took over during a recovery had never compared the account with real bytes. It took packed shards for full ones, and moved them in vain. | Until it has, it assumes 0.6 of the account's bytes. |
| With no moves at all until then, two feeds stayed for a minute on a machine that had booted early after a power cut. | The same. |
| Shards were taken off heads whose sending was the limit. Each successor made the head send its backlog twice. | A shard moves only if that makes its machine faster. |
| A sound member was left out of logs for its disk, while its network was full. | While backlogs explain waits, that takes a disk that really waits. |
| The fastest machine was relieved of its work, probably during its own speed trial. | A feed's head makes no further trial. No machine is relieved while its full network carries 0.6 of its share. |
| A feed went to the second slowest machine, which had only ever been full on the way in. | A limit in one direction holds for the other, unless that is showing more. |

18 antennas on 21 machines, at 625 rounds/s with the caps scaled to match, since eight cores carry no more. The host was crowded. Every run is listed, and all bytes were right.

| build | seed | seconds of trace | worst, s behind | at the end | rewinds |
|---|---|---|---|---|---|
| no balancer | 1 | 40 | 12.2 | 12.1 | 1 |
| the first try | 1 | 30 | 1.9 | 0.2 | 2 |
| with the third and fourth changes | 2 | 66 | 13.4 | 13.4 | 4 |
| with the last two too; 0.9 s behind before the caps | 2 | 66 | 10.3 | 2.4 | 2 |
| with a fifth to spare in place of a tenth; 0.8 s behind before the caps | 3 | 90 | 14.1 | 14.0 | 3 |

In the last, the three moves were off the two slowest machines and the one that slumps. The run then lost time with the cores full, so it says little of the balancer.
In the simulator, with all the changes to the fourth row, one seed ended 9.3 s behind. `experiments/balance` has that test.

Other speeds meant other homes for nodes, and a simulated partition of 25 machines then took over 40 s to settle. That was a random walk: of two machines with no complaint of each other, both stayed, though they were on opposite sides.
Those that have lost the same machine now stay together (`coordinator/health/partitions`).

With networks 70% full, six antennas on 15 machines, and one run of each:

| fault | worst, s behind | back after, s |
|---|---|---|
| every machine may send two thirds of what it needs, for 30 s | 15.9 | 38.9 |
| a head reboots every 15 s, four times | 3.3 | 6.6 |
| every machine reboots in turn | 3.8 | 15.8 |
| a power cut, and boots spread over 20 s; with no moves until the account is calibrated | 52.8 | not in 70 |
| the same, assuming 0.6 until then | 43.7 | not in 110 |

## Left

- **After a power cut with staggered boots, the run does not catch up.** In the second run the feeds had, after 88 s, but the graph only kept pace: one early machine had two engines and many shards, and its network was full.
  The balancer aims at 1.2 times the schedule, in an account that was still the hopeful one. A run that is behind should aim at what the machines allow together. A starved machine was also set aside once, and a sound one left out of logs.
- **The aim of never 4 s behind is not shown.**
- A gauge takes a second of backlog to show a limit, and the rules for sick machines can be quicker. In the simulator a head at 0.7 of its need was relieved of everything, and its late reports had it called down. So those rules are not yet replaced.
- The excuse ends once the run is steady. With no schedule, catching up raises the usual rate, so the excuse lasts its whole minute.
- A measured disk is shown as headroom, and is not priced.

## What went wrong

- **The controller was first measured while it never ran.** Its period was a duration times an unsigned count, which made the test of whether it was due unsigned too. The figures above are of that build.
- **To excuse all waits while any machine moves more than the account asks** blinded the rules for slow paths and disks: twelve simulated tests failed with it and the controller. Probably the coordinator's machine always does.
- **A wrong guess: that the simulator's card wasted capacity,** since with every card at 0.7 of what is needed the output made 0.39 of its rate. The cards did move 0.7; probably the feeds' logs took their full share of that. A message did pass the two cards one after the other, which gave 0.27, and no longer does.
- **One host with six cores cannot replay the trace.** 21 machines fill them at 500 rounds/s, and what is then measured is the host.
