# What an archive holds, and where it comes from

Runs have since come to keep checkpoints and fingerprints as they go, and [a large export](exporting-in-pieces.md) copies those. What follows still holds for a small one.

**The problem.** An audit should name the first node and round that differ, and a replay should be able to start in the
middle. A running observation keeps nothing for either: only inputs, outputs and its latest checkpoint.

## Naming the node

| option | cost | built |
|---|---|---|
| Every node logs a checksum for each round, live | By arithmetic, 900 nodes at 20,000 rounds/s make 72 MB/s and 900 more replicated logs, and every frame is read once more. Every observation pays, archived or not. | no |
| Hash the outputs only | Next to nothing. It names the output, and a round that is late by the delays on the way. In the tests, a fault in node `sum` at round 1234 shows in node `b` at 1271. | `export --quick` |
| Run it again at export, and record every node then | The observation's processor time once more, on one machine. | the default |

The last is honest only because that run is itself compared with the SHA-256 of what the cluster saved; if it differs,
nothing of it enters the manifest. It has one gap. If a node went wrong in the real run and no output showed it, the
checksums describe the re-run. In return, every export proves that its archive can be run, on the day when somebody can
still find out why not.

The 900-node graph, 6,000 rounds, 32 cores on a busy host (load 80), one run each:

| | wall | processor | size |
|---|---|---|---|
| `export --quick` | 0.15 s | 0.07 s | 180 KB |
| `export` | 1.10 s | 8.8 s | 39 MB: 22 of checksums, the rest 3 checkpoints |
| `audit` | 0.94 s | 8.1 s | |
| `audit --from 4500` | 0.40 s | 1.9 s | |
| `replay --machines 8` | 2.35 s | 11.6 s | |
| `replay --machines 8 --from 4500` | 1.73 s | 8.5 s | |

That graph makes its own noise, so these sizes have no inputs in them. A night on 600 machines cannot be run again on
one: there it is `--quick` and `replay`, and only the output is named. Recording the checksums during a replay on a
cluster would close that gap, and is not built.

## Checkpoints

The same re-run takes them, in the runtime's own format and at the runtime's own kind of cut, so that `replay` can hand
them to real agents. Keeping old cuts during every run would make disk grow with the run, for the sake of a few exports.

`--retain` is the exception, since without a checkpoint a trimmed log cannot be run at all. The latest cut would do, but it
is a fifth of a second old, and so would the archive be. So with retention the coordinator keeps *landmarks*: the first cut
after the trim point, and then one every third of the retention, five at most: if trimming lags, the oldest and the newest
four. (The oldest five, our first choice, left an archive of 1,223 rounds where 7,364 were to be had.) They are chosen afresh from what the
machines report, so there is nothing to hand over when the coordinator changes. They stay in memory like any other
piece, which matters for large states.

## Starting a cluster in the middle

A replay is an ordinary observation whose logs begin already trimmed. The coordinator then waits, as it would anyway, until
some machine has a checkpoint, and the client gives it one over the checkpoint lane. etcd was the other way to deliver it,
and is no place for gigabytes. The first attempt hung: the coordinator took an empty log to end at round 0, so it never
found the outputs saved up to the cut.

Each replay has a random id. Without it, replaying on the cluster that made the observation would count as resuming it,
and would compare the old outputs with their own hashes.
