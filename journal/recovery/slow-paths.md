# Feeds on slow paths, and the wait for a new head

## The problem

[On 150 real machines](../frames/faults-on-real-machines.md) one slowed by itself. A feed that was sent to it fell 6 s behind, and one that it sent fell 14 s behind. To their heads both looked like late antennas, so nothing was moved.
And a feed whose head had failed waited 1.6 to 2.6 s for an acknowledgement, where the aim is 1.5.

## What to measure

| option | why not |
|---|---|
| The sender reports its backlog. | It knows only its window, which is 0.4 s. The rest is in its antenna's pipe. A file that is fed flat out always has a full window, and so has any sender whose head is held up. |
| It reports how long its oldest frame has waited. | The report queues behind the frames, so it comes when it is as much out of date as it is large. |
| **It echoes the head's clock.** | Chosen. The head reads its sockets whether or not it can commit, so that round trip is the path's alone. |

The time that a feed loses is in its commit mark already. It is charged only while the round trip is long, only when frames come, and for one pause by no more than a third of the limit. So a sender that stops, or that stands still and makes it up, is not.
The limit is 0.85 s. Among about 16 remote feeds in that run of 220 s, one more had a wait of 1.03 s that passed by itself, and might now cost a move.

A path has two ends, and a machine that is set aside for its network must go on sending its own antenna. So to blame the head each time would set one spare aside after another. [The guide](../../docs/sick-machines.md#slow-paths) has the rule.
Its first version set both ends aside, one step apart: a sender that has just gone down has no round trips, and is not doubted until the next step.

A run on 499 machines showed two more gaps. A sender with no nodes lost half of each second for minutes, and the rule would have spared it; but it stored shards of nine logs, which are more bytes than its feed.
And no machine was ever found slow there, since all were excused for 4 s after any recovery, and one was always that young. Now only the cells that went back are, unless they are a sixteenth of all.

## Where the wait went

From that run's events, commit marks and acknowledgements, in seconds.

| fault | from the last commit to the verdict | to the new epoch | to its first acknowledgement | longest wait |
|---|---|---|---|---|
| frozen | 1.2 | 0.11 | 0.6 | 2.14 |
| power lost | 1.0 | 0.09 | 0.2 | 1.62 |
| cut off | 1.0 | 0.21 | 0.2 | 1.85 |
| 400 Mbit/s | 1.9 behind, when its reports stuck | 0.11 | 0.5 | 2.58 |

- The verdict now comes at 0.85 s and not 1. Stumbles of 0.7 s must cost nothing, and watchers hear a machine every 0.125 s.
- A client that is held up asked etcd every 0.5 ms for each log, which is 0.26 s among 512. One whose head has fallen silent now asks six times as often, for up to 3 s.
- When a rack was lost, six feeds paused for 1.3 to 1.6 s and eight for 2.0 to 2.6. A lost first packet would fit, since TCP repeats it after a second, and a feed needs 13 new connections.
  We have no capture that shows it. A dial now tries a second socket after 0.1, 0.3 and 0.7 s.
- The wait goes on growing after the first acknowledgement, by up to 0.4 s. The new head's machine is then also taking in all that its nodes must run again. That is not mended.

## Figures

Longest waits in the simulator, with 8 feeds on 12 machines behind links of 2 s.

| fault | wait, s |
|---|---|
| the head frozen | 0.92 |
| one path at 0.7 of the feed's rate | 1.04 |
| at 0.3 | 1.14 |

With real processes on one very busy host, 8 machines and 4 feeds, two runs each:

| fault | longest wait at 3c5bf2ec, s | now |
|---|---|---|
| the head frozen, while 15% of first packets are dropped | 1.13; 2.14 | 0.95; 1.03 |
| one path policed to 0.6 of its feed's rate, for 12 s | 4.45; 4.47 | **4.78; 4.64, and nothing was moved** |

The changes were not measured apart.

Nothing was moved in that last case since [no remedy for slowness worked with real processes.](two-readings-of-the-clock.md)
