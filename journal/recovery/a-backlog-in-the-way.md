# A backlog in the way

## The problem

On 75 and 150 real machines, a feed whose head was lost had its next acknowledgements [0.6 to 1 s after its log had reopened](../frames/faults-on-real-machines.md#what-is-left). One host did not show that, nor did the simulator.
The run on 499 machines has each feed's pauses, and the coordinator's log beside them:

| feeds | the log reopened, s after the rewind | acknowledgements flowed again |
|---|---|---|
| ant57, ant112, ant134 and ant147, which kept their heads, and had lost their quorum with the rack | 0.14 | about 0.3 |
| ant7 and ant30, with new heads | 0.14 | 1.7; 1.8 |
| ant26, ant234, ant138, ant77 and ant324, with new heads | 0.61 | 1.0; 1.6; 1.8; 1.9; 2.2 |
| ant354, with a new head when one machine was lost | 0.13 | one at 0.3, and then 1.7 |

The last column is worked out from each pause's length and the round at which the log ended. So the wait ran from the rewind, and not from the seal, and only where the head's machine had a cell to start.
Such a machine is sent the backlog of every link, and [its trunks kept 72 MB of that on the way](../frames/the-whole-array.md#what-was-changed) until it had all. That is a standing queue of 0.3 s at 1.8 Gbit/s.
A new head crosses it four times to dial its members and commit, and once for each 4 MB of the feed that it decodes. The simulator's cards share themselves fairly among connections, and a loopback has no such queue.
We have no measure of the queue on real machines, so this is inferred.

Wrong guesses: the sender was slow to find the new head; a lost SYN; the throttle on old rounds.

## What was changed

A new connection sends its backlog in steps of 0.1 s of the schedule, or of three times its least round trip if that is more. The simulator has a switch's port with one queue.
With 12 machines and a port 2.5 times as fast as the links need, the longest queue after a node was killed fell from 359 ms to 114.

The same commits changed who is waited for:

| change | in the simulator |
|---|---|
| A report may be 4 ms later for each machine, since among many some machine is always stumbling. Now only those count that no deep link hides, but at least 64. | Among 128, the output's machine is given up after 0.29 s of silence. The rewind had taken 0.51 s. |
| A watcher's own stall is not counted as its peer's silence, nor is the pause that a peer has announced. | When all 12 machines stood still for 80 ms, ten times, there were four rewinds. Now there is none. |
| A new head dials its members at once, and logs when its writer came, its first new round, and its first commit. | not measured |

## On 150 real machines

One run each. The later build also starts orphans in a cell of their own, and relieves slow machines, so these are not the gains of one change. Times are in seconds.

| fault | 40bcf3a5 | with the changes above |
|---|---|---|
| the output's machine frozen: the reader's gap | 1.50 | 0.56, and then one of 0.27 |
| a rack of ten: the same | 0.56 or more | under 0.2 |
| a head frozen: the longest wait for an acknowledgement | 2.0 | 1.5 |
| cut off | 2.4 | **1.9** |
| a rack | about 3, and some feeds then fell further behind | **2.2 to 2.5,** and 3.4 for one that was 1.2 late already |

The machine that lost its power in the later run had been relieved of its feed before. Where a feed's time went:

| phase | frozen | cut off | the rack's nine feeds |
|---|---|---|---|
| until the verdict | 0.9 | about 1.2 | about 1 |
| the seal | 0.21 | 0.45 | 0.3 to 1.1 |
| the writer finds the new head | 0.09 | 0.06 | 0.04 to 0.16 |
| the head compares the rounds that the log has | 0.17 | 0.12 | 0.06 to 0.52 |
| the first commit | 0.10 | 0.05 | 0.04 to 0.23 |

## After that run

- **A writer sends only 6 MB until its new head has committed a round.** Its window of 32 MB takes about as long to arrive as the comparison took, whose round trips are behind it.
- **A seal's helper is not a machine that has just been given nodes,** if there is another. Both were chosen as the emptiest.
- **A machine that has been silent for 0.4 s gets no new place in a log.** The verdicts on a rack's machines came over 0.07 to 0.13 s.

One host shows none of these costs. There a frozen head's feed waited 1.05 s before them, and 0.97 and 1.00 s after.

## What was not taken

- **Sealing while the silent head is waited for** (`experiments/failover/early-seal.patch`). A seal is long when its last rounds must be copied to the slowest member, and up to 0.4 s of that could pass before the verdict.
  But a stumble of 0.7 s would then close the log, which the policy's tests forbid. The patch is also unfinished: the copying asks the silent head first, and so waits for the verdict anyway.
- **A patience of 0.76 s, and not 0.85.** It would leave 25 ms over the stumbles that must move nothing.
- **Dropping the last rounds on one sure denial,** instead of copying them. It helps only where the head had not gone on without the slow member, and would make every seal rest on the rule with the least margin.
