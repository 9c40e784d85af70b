# Auditing in place: stretches, fingerprints, pins, and giving way

An audit had to begin with an export, through one process at 0.5 GB/s. An hour of 512 feeds would have taken 90 hours, and two seconds of it just as long.
The machines that hold the input have run the graph once already, so they should run it again.

## A re-run is a run

Everything that makes a run survive failures hangs on its plan. So an audit or a replay is a plan too, with three differences: its pumps read another run's logs,
its first checkpoint is lent by that run, and it has a ceiling. Pieces that run side by side are just more runs. The coordinator has no notion of a job.

We did not copy the input into the new run, as the replay of an archive does. That would write every byte to ten disks in order to read it back.

## Which checkpoints to keep

A night has tens of thousands. Those that a rewind uses are held in memory and listed in every report, which will not do for so many. We weighed three ways, and built the last.

| way | against it |
|---|---|
| Keep some of the cuts that the coordinator names. | Their rounds are arbitrary, so the plan or every report must list them all, and an audit must be told to take just those. |
| Put them in a log, which has repair and trimming already. | A log has one writer, and 512 inputs have 600 MB of state. A log for each node would treble the plan. |
| Every node takes one at each multiple of a fixed stride. | The stride is in rounds, and must be guessed from the rate and the states' sizes when the run starts. |

With a stride, a machine's whole stock is a range of numbers, and an audit's nodes take the same cuts without being asked. An audit needs no checkpoints of its own: it rewinds to its source's.
These records can be computed again, so a run never waits for one. If one is lost, a span starts a stretch earlier.

Without them, three spans of 2 s in a run of 13 s took 9.3, 9.6 and 15.9 s on 16 machines. With them, six took 2.8 to 3.8 s.

## Fingerprints

To name the first node and round takes four bytes for each node and round, written down at the time. They travel in the stretch's record. So a machine that dies takes up to a stretch of them with it,
and the audit says so. To carry them in every checkpoint would have closed that gap, at 900 nodes × 80 KB × 7 a second.

They are not free where stages do little. The 900 nodes, for 60,000 rounds on one busy host, took 45.2 and 44.3 s of user time with them, and 43.3 and 36.6 s without (at f15a6ed).
We keep them for every node all the same: if any node lacks them, the first to differ cannot be named.

A false `identical` is the one thing that an audit must never give. An agent could find a difference, report how far it has compared, and die along with the coordinator before the difference reached etcd;
the next generation would then start beyond it. So an agent reports no progress while it knows of anything that the plan does not.

## Pins are holes

To stop trimming at a pin would have been one line, and would fill the disks. To copy the span into a run of its own would have left the log alone, but `read` and `audit` of the
pinned run would then fail. So a log has `pinned` rounds before `trimmed`, a set that can only shrink, and a recovery keeps what both of two plans keep.

At first a pin on rounds that were still to come named the checkpoint that should precede them. The simulator's seed 96 lost that one in a crash, and status complained for ever.
A pin now holds a checkpoint that exists, and moves up when a nearer one is safe. The simulator also found that an audit which had ended kept one copy of its first snapshots, and so blocked a drain.

## Giving way

Niceness orders only the processor. The pace therefore follows the live runs' delay, as LEDBAT's does. We first took the least delay ever seen for the usual one, with a target of 40 ms above it.
On real machines the delay jumps between 35 and 100 ms from one report to the next, and in 14 s the audit did not finish one stretch. With the least of the recent means, and 50 ms, it got half of the live run's rate.

## On real machines

`bench/campaign audit`, with a logged antenna for each machine of 4 cores, and a round trip of 3 ms. An audit's time is from the command to its exit. Real time is 20,000 rounds/s.

| | 16, at f15a6ed | 16, at e6ac87b | 64, at e6ac87b |
|---|---|---|---|
| observed flat out, rounds/s | 14,218 | 13,273 | 8,849 |
| audited, rounds/s | 21,618 | 24,712 | 12,028 |
| in 1, 2 and 3 pieces | 22,610; 22,846; 29,123 | | 12,786 in 3 |
| 2 s audited, in s | 2.8; 3.2; 3.1 | 2.9; 3.3; 3.8 | 4.4; 4.4; 4.7 |
| a live run at half the rate, alone: median and worst lateness, s | 0.09; 0.48 | 0.10; 0.45 | 0.15; 0.66 |
| the same, beside an audit | 0.10; 0.61 | 0.13; 0.57 | 0.20; 0.71 |
| that audit's rounds/s | under 1,500 | 3,121 | 1,402 |

Two aims were missed. On 64 machines a round takes twice as long to audit as on 16, and the aim was 1.25; observing slows by 1.5 there, [for its small packets](../frames/following-the-bottleneck.md#7-sixty-four-machines-packets-again),
and we did not look into the rest. And the live output was over 0.25 s late at its worst, with or without an audit. The records are not the cause: a run that kept none was once 1.95 s late.

## The rules in full

Without `--from`, an audit or a replay begins at the first checkpoint that is left. If that may be on a machine that is away, it exits with 1, and names a `--from` that works.

Fingerprints only serve to find where a difference began. A machine that fails takes those of its last second with it, and a live run has not yet written its own.
A graph with no output is judged by them alone, and needs them all.

On an idle cluster with cores to spare an audit is divided into pieces, which run side by side; `--at-once N` says how many. Each keeps to machines of its own, if those divide evenly and no node names one. Each must be seen to arrive at the checkpoint that the next began from.
If that checkpoint cannot be had just then, the command says so, and audits the span again in one piece. After a failure, too, an audit goes back only to a checkpoint that it was seen to reach.
Each piece is a run named `audit-…`, with a `status` of its own, and the command deletes them when it ends. If it was killed, they go on to their verdict, and you `delete` them.

While that is still there, the replay can be audited too, and built-in stages' output that loses every copy is computed again. If the command is interrupted the replay goes on, and the same command watches or resumes it, with the rounds that it chose the first time.

With no `--to`, a replay of a recording, or of a run that has failed, goes as far as all its feeds are logged.

The graph must have the same input nodes, or some of them. If it differs only in its plugins' code, its rate, its placement or its bounds, it starts from the run's checkpoint, whose states the new code must be able to read. Parameters that the graph leaves out get the new code's fallbacks.
Its built-in stages are then the run's own, also after an upgrade, unless you say `--other-code`. So are its bounds, if the checkpoint does not fit the graph's.
No checkpoint fits any other graph. From round 0 that does not matter. From a later one its stages start new, just early enough for the input to reach every output, by the longest path, by `--from`:
ask for as much more as they need to settle, such as an integration.
A correlator with a control feed is also told the [orders](../../docs/correlator.md#orders) that were given before. Those come from the checkpoint before the span, so it starts there, and cannot do without it.

A re-run's nodes get the processor after a live run's. It also starts slowly, speeds up until the live output is 50 ms later than it was without it, and then gives way.
It never takes more than 20 s from one kept checkpoint to the next, which is a twentieth of real time by default, and does not give way to a run whose feed has been silent for 2 s. `status` says `held back by run …, which gives way to live runs`.

Retention deletes around a pin. It keeps the span of every feed and output, the checkpoint before it and the input since, all with their full redundancy.
`read`, `audit`, `replay` and `export` work within it as they always did. Built-in stages' output within it that loses every copy is computed again from that checkpoint. A replay's outputs may go beyond the pin, by as much as its links delay them. The span may be still to come. The rounds that a re-run or an export is using are held in the same way.

| you see | because | do |
|---|---|---|
| `… earlier rounds were trimmed` | Part of the span has gone already. | Pin from the round that it names. |
| `the checkpoint before them is gone` | The span is at the very edge of what is retained. | It can still be read, and replayed through another graph, unless that is a correlator with a control feed. An export also needs the outputs since the checkpoint. |
| `an audit in place has none just now` | The audits' checkpoints are further apart than `--retain` reaches, or on machines that are away. The pin keeps one of the run's own instead. | Export the span, and audit the archive. |
| `run finer has no input of its own …` | It is a replay, whose input lies in the run that it repeats. | Pin that run. |
| `run dusk is pinned`, or `is in use by run …` | `delete` refuses such a run. | `unpin`, or wait. `status` lists the pins. |
| `no disk has the checkpoint at round R any more` | Its disks were lost during the re-run. | Run the command again. It starts from an earlier one. |
