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

## The controller that is not in use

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

On [real machines](../frames/balancing-on-real-machines.md) it gained nothing. `experiments/balance` has it, and an unmeasured change that makes repair give way.
It needs limits that show sooner, and that hold while many networks are full. A log that sends to its quickest members was not built.

## Left

- **That a run comes back from the loss of a rack is not shown.** Without the controller, the simulated one had fallen to half its rate 14 s after the loss, though nobody was blamed. Real processes were last tried before the excuse worked, and were 14 s behind.
- The excuse ends once the run is steady, while repair may still fill the networks. With no schedule, catching up raises the usual rate, so the excuse lasts its whole minute.
- A measured disk is shown as headroom, and is not priced.

## What went wrong

- **The controller was first measured while it never ran.** Its period was a duration times an unsigned count, which made the test of whether it was due unsigned too. The figures above are of that build.
- **To excuse all waits while any machine moves more than the account asks** blinded the rules for slow paths and disks: twelve simulated tests failed with it and the controller. Probably the coordinator's machine always does.
- **A wrong guess: that the simulator's card wasted capacity,** since with every card at 0.7 of what is needed the output made 0.39 of its rate. The cards did move 0.7; probably the feeds' logs took their full share of that. A message did pass the two cards one after the other, which gave 0.27, and no longer does.
- **One host with six cores cannot replay the trace.** 21 machines fill them at 500 rounds/s, and what is then measured is the host.
