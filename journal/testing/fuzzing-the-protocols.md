# Fuzzing the protocols

**The problem.** Random bytes hardly get past MessagePack, let alone name the right run, and what can go wrong lies behind
the decoder: a number that is used as an index, a list that is taken to be sorted.

So the targets in tests/fuzz draw well-typed messages from the fuzzer's bytes, or change one field of a real message, and
hand them to real agents in the simulator.

| target | what it does | what must hold |
|---|---|---|
| `intruder` | says anything on every lane | with the read-only key, the output is right and nothing rewinds; with the full key, no crash |
| `tamper` | changes real messages on their way, in both directions | no crash |
| `folder` | restarts an agent on spoilt and misnamed files | the run finishes with the right bytes |
| `recovery` | empties etcd, puts it back in time, or removes and spoils its keys | after `recover`, all of the run, with the right bytes |
| `trunk` | any frames and credits | no ring exceeds its bound |
| `decode` | maps and their patches, plan files and their merging, statuses, bundles | refused, or usable |
| `erasure` | any code and frame size, with shards cut short or damaged | any k give back what is sound in all of them |
| `archive` | any manifest under a matching seal | refused, or audited |

A cluster costs about 0.1 s to set up under the sanitizers, so the first four try at most some 10 inputs a second on a core,
and coverage guides them very little. With one short conversation for each input, `intruder` found nothing in 25 s. Once
each input was stretched with noise to 100 connections, mostly naming the right run, it crashed on every one of its first 24.

**Found**, all from peers with the full key:

- A report with an unknown node, link or log crashed the coordinator; so did a fenced log with no copy.
- A status that named an unknown machine, node or kind of event crashed the client.
- Absurd rounds and times overflowed in the schedule and in the choice of the next cut.
- The coordinator could be led to write a plan that every agent refused. Two ways to that were found by reading and closed
  (an absurd cut in a report, a submission with the run's own id); the input passes now, but which it used was not traced.

Later runs of 7 to 12 minutes a target found two more, both through `tamper`. An absurd rate overflowed in judging whether a cut is worth
a rewind. And a head met records of the epoch that it was to begin, and broke an assertion; it now stops with a message.

With named runs, `folder` found two more within a second each. A recovery waited 3 s for each damaged plan file, although its
machine had stopped offering it. And a stray file, named as an output's rounds from 2³¹ on, was believed for its size, since start-up
reads only a file's end. That counted as evidence of input, so the feed showed two billion rounds as acknowledged and could not be
sealed. A file with nothing sound at its end is now read whole.

The clusters now have three, five or six machines, so that feeds are coded too. `folder` then found that a seal counted one disk as two
faults, when its label and its last records were both damaged, and so reported rounds as lost that had never been acknowledged.
The first `erasure` failed after 21 s for no fault of the coder: libFuzzer watches comparisons, and had forged a record's CRC. It now changes one byte at most.

**Found by reading**, while writing the targets, and open to the read-only key: a request could name one large piece
thousands of times; fetches could pile up reads without waiting for answers; and nested lists could each claim as many items
as the message had bytes. A sender of pieces could also claim 256 GB, which was allocated at once.

**Not promised.** A peer with the full key that lies plausibly can ruin an observation. An agent that has taken a forged plan,
and then learns better from etcd, stops with a message.

The graph parser overflowed its stack on a key of 200,000 dotted parts, inside toml++. A limit on dots in a line would have
refused long lists of numbers, so a small scan that knows strings and comments now counts them for each key.
