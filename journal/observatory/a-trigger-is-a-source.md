# A trigger is the source of a small run

## The problem

A stage could find a pulse, but somebody had to read its output, work out the links' lag, and run `dump` before retention took the voltages. That script died with its host.

## Who keeps it running

None of the rejected options was built; they were judged from the code.

| option | why not |
|---|---|
| The stage pins and dumps. | A node touches neither network nor disk, and runs rounds twice. |
| The attendant does it. | It must keep the control feed ahead of the antennas, and ends with the run, before the last events. |
| An output has a "sink", as a feed has a source. | A second kind of job in the plan, the agent, the reports and status, with a bookmark of its own. |
| The source of an extra feed in the same graph. | The latest feed sets the pace, and this one waits for the graph. |
| **Chosen:** the source of the one feed of a recording of its own. | It shows in `runs`, and must be given again for the next run. |

The feed has a frame of 8 bytes for each round of the output that has been dealt with. So restarts, failover, status and the bookmark (`{from}`) are all the source's.
The runtime gained one field, `watches`. Without it the trigger's run became the latest, and `tidelock stop` would have stopped the trigger and left the night running.

## Repeating a step must be harmless

A successor begins at the bookmark, which never passes the first event of a burst that is not on disk. A burst closes when its *first* event's span has been sampled. So bursts depend only on the events, and endless interference gives endless dumps of bounded length.
Closing it when the *last* event's span ends would merge more, but a storm would never be dumped.

A source that is cut off is fenced from its log, but not from the folder. Each therefore writes a draft of its own, and renames it.

## Pins

`dump` keeps its pin, since a person ran it. A trigger removes its own by default: a storm of false events would otherwise pin the whole night, and stop the recording when the disks were full.

A burst is pinned when it is first seen, and a dump that fails keeps its pin: see [3000](../bugs/3000-a-trigger-skips-what-it-pinned.md) and [3002](../bugs/3002-a-long-event-is-never-pinned.md).

## The astronomers' key

It is a third secret, derived as the read-only key is, and the handshake says which one signed. The only order that it may give is a new pin. It may not unpin, even its own: pins have no owners, and to unpin deletes.
A leased pin is refused too, since it lapses, and somebody else's pin of the same name and span would lapse with it.

## What it costs

An earlier form of `radio/bench/features.py`, one run, with three machines on three cores of a host whose load was 160. In seconds.

| | 4 inputs, 16 MB | 64 inputs, 262 MB |
|---|---|---|
| `submit --orders` | 1.85, with the cluster's start | 0.92 |
| `replay` with orders | 1.81 | 3.47 |
| `radio.utc` of a million rounds | 0.14 | 0.07 |
| `dump` of two boards; from Python | 0.60; 0.65 | 1.32; 1.31 |
| starting a trigger; then its five dumps of 0.1 s | 0.75; 1.33 | 0.30; 2.36 |

**Not solved.** One process writes each dump, so a second of 512 antennas, 42 GB, passes through one machine's network. The machines should share that as they do an export.
