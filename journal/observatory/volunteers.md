# A receiver that a user starts volunteers to the head

**The problem.** [The collector](the-collector.md) served only receivers that the plan lists. One that was started by hand, or that read a capture, still had `Forwarder` and `Spool`.
It wrote to the log itself, so of two such receivers the faster flagged what the other held ([2700](../bugs/2700-a-receiver-flags-what-another-holds.md)). None of that code ran in the simulator.

| option | why not, or why |
|---|---|
| Each runs a collector over its own folder, as first designed. | It deletes the old code, and keeps the loss: each collector knows only its own stream. |
| Each pushes, and the log's head merges their partly flagged rounds. | That is a second collector, inside the log. |
| The plan lists them. | They have no agent, no port and no machine. A write to etcd at each start would also keep one from starting while etcd is away. |
| **Each dials the head, which pulls from it over that connection.** | Chosen. `Supplier` already had every rule for a machine that is late, frozen or gone. |

Only the last was built.

## The rules

- **A live one is a small machine.** It has the ring, the shelver and the bookmarks, in one process. Its name is its folder's, so its successor is the same volunteer.
- **Each pull names the other volunteers.** A new head thus learns from the first whom else to await. If none that it had was there to say so, it flags nothing in its first 1.5 s.
- **A capture volunteers too,** and answers from memory. We had planned a small sender for it, and found that it needed the collector's claims and its patience with other writers all over again. It is never awaited, since the file is still there.
- **The attendant stands back** while the head reports a live volunteer, or is still awaiting one. After that the feed has no receiver, and is flagged as a dead sender's is.
- **The collector writes in a volunteer's name,** so the head still moves to that host.

## What the old tests found

Of 170 cases with real receivers, 165 passed at the first try.

- **Epoch 0 is a real epoch.** We took it for "no head has pulled", and for "this reader is no head". The second would have let `read --kept` move bookmarks back.
- **A receiver that was seconds behind, and halted for one, was taken for silent** ([1361](../bugs/1361-outage-is-conceded-too-soon.md)). The collector had always done that, for listed machines too. A stream that has been hearing earlier samples for 0.4 s after later ones were known must now be silent for half of `--hold`.

## What it costs

- One pull of 8 MiB is under way at a time, where a writer had a window of 32. That bounds a distant station.
- A killed receiver is awaited at the next lost packet, as a dead machine is.
- The head no longer sees how long a volunteer's frames queue on their way, which was one of the signs of a slow path.

`radio/bench/receiver.py`, with the cluster and the digitiser on the same four cores of a host whose load was 200. The two ran in turn.

| | with `Forwarder` | as a volunteer that shelved after 1 s |
|---|---|---|
| 0.66 Gbit/s, share of a core | 14, 19, 19, 18% | 35, 41, 42, 43% |
| 2 Gbit/s, one run | 38%, no loss | 78%, and the kernel dropped 27,003 packets of 183,552 |

That cluster was about a second behind, so much of the stream went to the disk and back, on the receiver's one core. Those threads were the largest part of a profile.
We had taken the service's one second for granted. A volunteer now shelves after half of `--hold`, as the spool did.

On a quiet host, at 2 Gbit/s for 8 s, it then lost no packet in five runs, and took 51 to 55% of a core and 1.0 GB. One run of 0327ea23 took 34% and 0.3 GB.

Part of that memory was counted twice, since the process mapped the ring once to write it and once to read it. Readers now use `pread`.
In turn on an idle EPYC, it took 45, 45 and 40% of a core and 0.56 to 0.59 GB, and 0327ea23 took 26, 27 and 27% and 0.32 GB.
The new one ends 1.1 s later, and holds one second's samples at times. So our guess is that much of the rest is [the proof of the rate](proven-streams.md), which this stream's headers cannot state. It was not timed with `--trust-rate`.
