# The whole array on one host

**The problem.** The correlator of 512 inputs, at 100 rounds/s on eight agents of one host, should save 1,500 rounds with no restart, while a small live run beside it has no gap of over 0.5 s.
It once did, and [at bf7141cf saved next to nothing](one-host-after-the-crew.md#again-at-bf7141cf). Each agent has a shard of 512 logs, 176 nodes with 207 MB of state, and 29,000 links to the others.

Every agent's loop was full, with turns of 50 to 150 ms. Sooner or later one fell silent for long enough to be taken for dead, and the recovery silenced the next. No one commit was to blame.

## The causes

They are in the order in which they were removed. These figures are single runs on a host that other work kept at a load of 60 to 90.

| cause | now | what that gained |
|---|---|---|
| Every feed sent a batch each 16 ms, all at one moment: 32,000 syncs a second for an agent. | Feeds take turns where a machine has a part of 96 or more (`log/shifts`). A head waits that many times longer for its slowest member, before it asks for marks. | With 8 shifts the loops were still full. With 15, and fewer reports, all but the coordinator's idled a quarter of the time, and turns took under 40 ms. |
| Since 3aba8be6 cuts have no rest between them, and were spaced by the largest state alone. So 1.66 GB were asked for more than once a second. | They go by the fullest host too (`cluster/cut_load`). | The host's anonymous memory fell from 27 GB to 13 to 19. |
| Since 6f2e44e2 a pump beside its head got one batch an answer, if that had 64 KB. Behind a slow loop it could never catch up. | Batches of under 512 KB go together. | The live run, at 1,000 rounds/s, had made 90 to 190, and now made 255 to 510. |
| Nodes ticked for each round, and a tick looks at up to 512 links. | Where nodes share cores, each 32 links count as a node in the length of a tick. | Filter banks and engines took 3.8 cores, from 8.5. |
| A trunk of 4,000 links sent 32 bytes of each, behind an entry of 24. | It gathers 256 bytes of each. | With the longer ticks, a fifth fewer bytes on all sockets. The relays' CPU did not fall. |
| The grace for many logs began at 640, however few machines held them. | It also begins at 128 on each machine. Reports are then half as frequent. | It was not measured apart from the 15 shifts. No run since has had a restart. |
| A trip to a log on the same machine is three or four tasks, and each waited for a turn. The file of marks was copied at every turn. | A turn of over 10 ms runs what its tasks post, up to four deep. That file rests 1 ms for each 64 marks. | The live run's longest gap fell from 0.69 and 0.90 s to 0.60, 0.62 and 0.54. |
| A run of one node was on the coordinator's machine in every trial where we looked. That loop also decodes all reports, and encoded each status of 132,000 links. | Such a status is encoded on another thread, and under the grace reports come every 100 ms. | Gaps of 0.79 and 0.39 s. |

**Wrong guesses.** We first blamed the time that the nodes take to start, and then a status of 132,000 links. A profile of the loop was flat, and showed none of this. Counting its turns did, and the rounds that the live run got at a time.

## On a host that ran nothing else

It had 32 EPYC cores, and other tenants, who took time from the last row. Every run is listed.

| | started in, s | restarts | the live run's longest gap, s |
|---|---|---|---|
| as it was | one timed out; 10.9 | 231 in the second | 4.42; 2.37 |
| with 8 shifts alone | 14.0; 7.9 | 56; 0 | 7.07; 3.03 |
| all but the last change | 5.6; 5.2 | 0; 0 | 1.34; 1.05 |
| all | 11.2; 4.9; 5.6 | 0 in the two that gave a count | 1.63; 1.13; 0.89 |

**It saves its rounds again, but the gap of 0.5 s is missed.** The last run also timed every long turn, and the reader's own process:

- The longest gap, 0.89 s, was at the start. Seven agents each spent 0.36 s of one turn on their sockets. By a profile that is when each makes its 448 connections.
- The next, 0.55 to 0.71 s, came when the measuring program parsed a status. Its reader is a thread of the same Python process, which by itself stood still for 0.48 to 0.63 s.

**Not tried.** Fewer handshakes at once than the 256 for each peer, or one connection for all the logs between two machines. Placing a small run away from the coordinator.
A report still looks at every log and every link to another machine.
