# The head pulls the samples, and alone flags

**The problem.** Samples could not move, so the head was moved to them. Two receivers, the attendant and `operate` raced to write flags, and timers in four processes kept them apart.
That bred 46 of 316 bugs, 17 of them by fixes. `Forwarder`, which made the decision to flag, never ran in the simulator.

Now a receiver only keeps samples (`core/streams`), and the head's agent has a collector (`agent/sources/collector`). [The list](the-list-of-receivers.md) says whom it asks.

## What counts as "nobody has it"

A stream denies a byte in three ways: it has settled past it, it is closed, or it was still silent after later samples were known.

- **"It says silent" is not enough.** The answer may be older than the packet, and a receiver that froze while silent goes on saying so until its store notices. So the silence must have grown by 100 ms, by the receiver's own clock, since the later samples were known.
- **One timer for all absences.** The first sketch had rules for a machine that is down, one that is cut off, a frozen receiver, a dead one, and one that hears but never settles.
  All five are "no news", so there is one wait of 10 s for a machine and one for a stream. It counts from the last news, and only while the feed is open and the head's own process is running.
  To count only the time spent at a gap was rejected: a machine that died an hour ago would then cost 10 s at the next lost packet.
- **The price.** For 10 s after a machine dies, a packet that its twin also lost holds the feed up until those 10 s are over. Nothing can tell that machine from one that is only cut off.
- **A machine's streams are judged one by one.** We began by merging them into one state. But while a command is being changed, a mistyped one is absent and the old one hears, and no single `settled` is right for both.

## When a sample may be deleted

The design had the head send its commit mark. That is not enough, since the log may have flags where a returning machine has samples.

| option | why not, or why |
|---|---|
| The head sends the spans that it flagged. | A new head does not know its predecessor's, and a machine may return an hour and three heads later. |
| The plan keeps the flagged spans. | A write to etcd for each lost packet. |
| Keep all that no head vouches for. | Each failover would leave a tenth of a second on two disks for good. |
| **The head vouches for what it logged as samples. The holder compares the rest with the log.** | Chosen. It needs no history, and covers another writer's rounds too. On the healthy path it reads nothing. |

A bookmark also stays behind its own receiver. Otherwise the packets of a late stream would be deleted as they came, behind the flags.

A stop at first dropped a short remainder, or every stop would have barred a `drain`. It now [logs it](../bugs/2680-stop-drops-the-last-samples.md).

## Silence

The attendant waited 15 s, since it could not tell a dead receiver from a dead antenna. The receivers can.

| flags go up to | what is wrong with it |
|---|---|
| the schedule, or UTC | A rehearsal, an array that has not begun, and one that has stopped are all flagged. |
| the last sample, plus the time of silence | After a restart of the receiver it stays behind by the outage, for good. |
| the array's round, less a margin | The last rounds of a run are never written, and a full disk is a deadlock. |
| **where the array was a moment ago** | Chosen, as the attendant does. The moment is 0.3 s, plus the lateness that the antenna had. |

The array's round is the median of the antennas that are not being flagged. Flags begin only when that is ahead by as much. This one comparison replaces the attendant's count of who is being heard:
if most of the array stops, so does the median. A new head reads its log's last round to learn that the antenna was being flagged, in place of the attendant's note in the plan.

A stream in bursts looks dead between them, and its first pause cannot be learnt from earlier ones. But the first burst's size gives it away. So the measure is the spread of arrival time less sampling time.
A real stream also begins with a burst, of what waited for its rate to be proven. That made a death in the first 20 s cost 2.0 s, so the first second's measure is dropped once the stream has gone on.
An antenna that this head has never heard may only be late, and gets 10 s. Our first rule for that was a lead of 10 s in rounds, which an array that begins at a later round has at once.

The trail was at first 0.6 s, like the wait. But the array's round comes by way of the coordinator, and is about 0.2 s old, so the antenna stayed 0.8 s behind, and 1.054 s on a busy host.
The wait is what protects a stream that stalls, so it stays, and only the trail was halved.

A stream that stalls for the first time, for over 0.6 s, and then delivers what it had kept, is flagged. Its samples stay on the disk. That is what a limit of one second costs.

## What the simulator found

Each of these was in the first version, and none would have shown in a healthy run.

- **A stale answer.** A machine tells what it holds from the collector's next byte on. When the feed closed, the collector went back to its commit mark, took the earlier bytes for denied, and flagged them. Nine of the first 500 seeds.
- **The only machine that heard was cut off, and was unlisted at once.** The head's receiver still said "hearing" for 0.2 s, which passed for cover. The list now waits until the log has what was heard 0.6 s after the machine went down.
- **Its own claim** held each silence up for 2.5 s instead of 0.6.
- **After a power cut of all,** the collector was made while the old tail was being sealed, and looked for the old flags at the wrong round. Two dead antennas of three then stalled the graph for good.

After those, 5,000 fresh `--sources` seeds had 1,645 feeds with receivers, and none broke a check of theirs. One seed with no feed did not finish, with a plugin's output being made again in place; that mechanism has since gone.
Five planted bugs were caught within 120 seeds each. The sixth, which drops samples that differ from the log, was missed in 600: few seeds have a machine that returns after its 10 s while the run goes on.
A fault that outlasts that wait was added, and deletions are judged after the run's end too. It is now caught within 200 seeds.

On a host with ten runnable processes for each core, a dead antenna fell 4.1 s behind. The host's stalls look like bursts, and lengthen the wait.

## Five nights

Live packets of six antennas on 15 machines, one run each, with no cap on the network but for the slow pair's. No sum was wrong.

| fault | antenna-seconds lost | the reader was behind by at most | and was back after |
|---|---|---|---|
| All machines and etcd are off for 10 s. | 11.7 of each antenna, in which no receiver ran | 17 s | 14 s |
| etcd is away for 60 s, and a head is lost meanwhile. | 0 | 49 s | 13 s |
| Both of an antenna's machines are slow. | 0 | 3.1 s | 0 s |
| An antenna is silent for 40 s. | 0.04 beyond the silence, which we have not traced | 1.2 s | 1 s |
| Every machine reboots in turn. | 0 | 0.9 s | 0 s |

With networks that were 70% full, the reader did not come back in any of the five, as recovery fed on itself. That was so before. The night without etcd then also filled its 6 GB of disk, and ended early.

A later night, on four cores that were 99% busy, had the reader 0.31 s behind before an antenna fell silent and 1.11 s at worst. So it was held up for 0.8 s.
The attendant keeps the control feed ahead of the slowest antenna, and that feed was at times later than the flags. To follow the median instead has not been tried.

## What it costs

Cores for one antenna at 20,000 rounds a second, with six antennas on six agents of one idle host, and one receiver each. The two versions ran in turn.

| | three runs | the agent's loop | the receiver and its service |
|---|---|---|---|
| 0327ea23 | 1.052, 1.016, 1.087 | 0.35 to 0.37 | 0.13 to 0.14 |
| the collector | 1.098, 1.105, 1.099 | 0.40 in the one run that shows it | 0.13 |

That is 0.047 more by the medians, and the aim was 0.03. The agent's loop now copies each sample out of the ring, which is our guess at the cause. To append from the ring where it lies has not been tried.

Later, on an idle EPYC and with all other changes since, the totals were 1.083, 1.122 and 1.031, in turn with 1.077, 1.095 and 0.990. That is 0.006 more by the medians, and 0.025 by the means.

## Other writers

`feed`, [the stand-in](a-silent-antenna.md#the-head-took-it-over) and `operate` may still write beside a collector. It flags nothing for 1.5 s after another has added rounds, and claims the round of its next samples.
The head cannot tell whose a claim is, so a collector's own stale claim would bar its own flags for 2 s. It therefore keeps a claim until the log has passed it.

## `--max-gap`

The agent does not know the command's `--max-gap`, since nothing reads commands any more. A fixed 60 s would overrule the user. So a longer jump is believed if the head's clock allows it, or if every listening receiver has made it.

## The five nights again

With volunteers in place, one run each, on four cores of a host whose load was 130 to 200. Networks had no cap, but for the slow pair's. No sum was wrong.

| fault | antenna-seconds lost | the reader was behind by at most |
|---|---|---|
| All machines and etcd are off for 14 s. | 12.8 to 13.3 of each antenna, in which no receiver ran | 24 s |
| etcd is away for 60 s, and a head is lost meanwhile. | 0. With 6 GB for all disks, a first run filled them and gave no result; this one had 16. | 50 s |
| Both of an antenna's machines are slow. | 0 | 5.3 s |
| An antenna is silent for 40 s. | 0.07 beyond the silence | 2.2 s |
| Every machine reboots in turn. | 0 | 2.0 s |

The loss beyond the silence is not the collector's. Both receivers counted 100,243 packets as missing, which is all of the 40.097 s that were flagged.
