# Telling a silent antenna from a slow cluster

A graph with a control feed stalled whenever `operate` was not running, and a dead antenna stalled any graph until somebody woke.

**Who writes when nobody is awake.** Rounds of a feed have to come from someone. We considered teaching the log's head to fill a quiet feed, which puts a timeout
into the most delicate protocol that we have; and having the receivers do it, which fails when a receiver is what died. Instead the agent of the `control` node keeps a client running,
as it does for `--synthetic`. It moves when the node does, has no state, and has no rights that `feed` lacks.

An operator shares the control feed with it. Both write zeros, which agree, so only an order can lose its round, and it then tries again.
At first every retry leapt 0.1 s ahead, which made an order miss a round that it could have had; now only the fifth does.

**When is it the antenna's fault?** "Its feed has stood still while the others moved" is also true of a feed whose disk hangs or whose head is cut off, and flags would then race
with data that the receiver still holds. The evidence has to come from the head. The protocol had it already: an append that begins one round beyond the feed's end is refused as a gap,
unless the head holds frames that it has not yet synced. So silence is an unbroken series of such refusals, while half the array is heard.
Anything else, such as no answer for a second or a pause in the attendant itself, starts the wait again.

**Taking it back needs no message.** A returning sender flags what it missed, which is the bytes that the attendant wrote. The attendant writes in bursts, up to where the array was
two seconds before, so the sender can get in front; then the attendant is refused, and stops. We began with a quarter of a second, but an antenna that came back
more than that behind the others would lose every round to the flags, for ever. A margin in rounds, our first thought, would have left the last rounds of a run unwritten for ever.

It follows the median of the other antennas. With the slowest, two that die together would wait for each other.

What nothing inside the cluster can tell apart is a silent antenna and a receiver that alone has lost its network.

## On by default, for packets

With the option off, one dead antenna stalled a night's output for good, and the others' input filled the disks. With it on, nothing said that an antenna was being flagged.

- **Where it is the default.** Only where the source has `--listen`. A recording or a sender may be an hour late and lose nothing, so flags would lose its samples. A receiver drops what is older than its `--hold` anyway, so flags 5 s after that lose nothing more.
  The cost is the control feed, which such graphs now have.
- **Who names the antenna.** The attendant's note would do, but the runtime cannot read it, and a graph with no attendant has none. The coordinator instead compares what the heads report: a feed is silent if another has had samples 5 s after its last (`coordinator/feeds/silences`).
  A plain sender is left out until it is flagged, since files may be sent in turn.
- **The lag.** A run submitted 15 s before its `--start` had a lag of 14.7 s all night, since the schedule begins at the submission. To begin the schedule at the start would make a graph with the default start, or a recording, wait or race.
  To subtract the feed lag works only under elastic pacing. So the lag now leaves out rounds that have not been sampled. Without a start time, that hides logs which are all too slow; `ack_latency_seconds` shows those.

## The head took it over

Once [the collector](the-collector.md) flagged the antennas that have receivers, the attendant was the last part that flagged from afar. It needed a probe to learn what the head knows, a note in the plan to remember the dead,
three trial appends to see whether a log ends in flags, and four sets in each status. It ran in no simulation. Now the head does it (`agent/sources/stand_in`), and the attendant only leads the control feed.

| option | why not, or why |
|---|---|
| Give every feed a collector, and let `Silence` judge senders too. | It flags as soon as the median is ahead, since a receiver has said that the antenna is silent. Nobody says so of a sender. Recordings that stall together lie seconds apart, and the hindmost would be flagged. |
| Let the head infer from the median that the array is heard. | An array that waits for the graph, or for room, stands too. The head knows only its own limit. |
| **The attendant's rules, at the head. The coordinator says for how long half the array has been quiet.** | Chosen. Neither of the others was built. |

The coordinator remembers a dead antenna through a change of head. After a power cut the head looks at two rounds of its log, half the limit apart.
The cost is the probe's quorum: a head that hears the coordinator, but neither its members nor its sender, now takes the antenna for silent. It cannot commit those flags unless the cut heals before it is replaced.

`operate` still writes the flags of an antenna that is ordered `missing`. The head holds them back from any round that a receiver has claimed.
