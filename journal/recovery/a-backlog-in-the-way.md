# A backlog in the way

## The problem

On 75 and 150 real machines, a feed whose head was lost had its next acknowledgements [0.6 to 1 s after its log had reopened](../frames/faults-on-real-machines.md#what-is-left). One host did not show that, nor did the simulator.
The run on 499 machines has each feed's pauses, and the coordinator's log beside them:

| feeds | the log reopened, s after the rewind | acknowledgements flowed again |
|---|---|---|
| eight that kept their heads, and had lost their quorum with the rack | 0.1 to 0.3 | 0.3 to 0.5 |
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
