# Verdicts from evidence, and which run is the latest

At 1807e1b an audit said `identical` whenever it had found no difference. Three reports showed what that leaves out.

- An archive of a span has its outputs only from the links' delays after its checkpoint. An audit of the rounds in between compared nothing, and passed a graph with other parameters.
- An audit in pieces skipped the checkpoint between two of them if its machines were away. A plugin that had lost a round's input passed.
- An export that was resumed took any file of the right size on trust, and signed an archive that could not be audited.

## One account, one judge

| way | against it |
|---|---|
| Refuse each bad case where it arises. | It mends the three that we know of. Two more turned up within the hour, as below. |
| Record what was skipped, as `unrecorded` did for fingerprints. | Every path that skips must remember to say so, and a note that is lost with its coordinator reads as success. |
| Record what was compared, and demand that it covers the claim. | The record must outlive failures, or a sound run gets "could not tell". |

We built the last. `Compared` has rounds by output, fingerprints and states by node, and the seams. The code that compares makes the entry, and `Verdict::judge` alone can make an `identical`.
The audit on a cluster, the audit and the replay of an archive, `import`, and the run that follows a small export all go through it.

On a cluster the account travels as progress does: in each report, and to etcd once a second. A plan must not change with the rounds, so it takes the account only when it changes anyway, at a rewind and at the end.

Missing fingerprints do not prevent `identical`. Every crash loses some, and the claim is about the outputs. They do withdraw the words "the first to differ".

"Could not tell" exits with 1, since the exit codes are fixed. Its first words tell it from `different`.

## What that found

- **A rewind is a seam too.** After a failure an audit took up its source's checkpoint at the last stretch that it had passed, whether or not it had compared the states there. It now goes back to one that it did compare.
- **An audit could stop short of its span.** The count of a feed in a status can be a moment older than that of an output. The nodes were then told to stop where the feed seemed to end, and the last rounds were never run.
  The simulator had never asked which rounds were compared. Once it did, seeds 71 and 317 failed: 3 rounds and 1. We first took that for a report lost in a rewind, but seed 71 had none.
  To infer the feeds' ends from the outputs' would wait for ever after `seal --accept-loss`. So the span ends where the input is known to, and the command asks for the feeds' counts after the outputs'.
- An archive's audit cut `--to` down to the archive's end without a word. It now refuses, as the audit of a run does.

An open seam between pieces costs time, and not the answer: the command audits again in one piece. To redo only the two neighbours would be quicker, but their own first checkpoint may be away as well, and it is rare.

## Signing

A piece is signed only if this command has had it written, or has read it back. The machines could do the reading for a large export, but gathered pieces lie where only the command sees them, and one way serves both.
So resuming costs a read of what is there, on one machine's cores. An export that is not interrupted reads nothing back.

## The first checkpoint of an import

Records are kept at multiples of the stride, and an archive may begin at any cut, a different one for each part. A stride that divides the cut may not exist, and to export only from records would not help older archives.
Retained cuts already have any number, their copies, and a place in `export`. So an import or a replay retains the cut that it began from, and a re-run's start is now a cut for each part.
That replaced the record which a run wrote of its start, if the cut happened to fit.

## The latest run

Three places decided which run a command means, each by its own test, and they forgot imports, or in a stopped folder all re-runs. Now they ask `RunOptions::is_original`.
The price is that a folder with only an import needs `--run`; the refusal names the run.

The coordinator took run 0 for the latest in any request. An order that is sent again after a failover could then fall on another run, so `stop`, `seal`, `delete`, `pin` and `unpin` must name theirs. A question still need not.

## A second attack

Random graphs were audited, replayed, exported and imported over random spans, with a plugin that differs in one round, and each verdict was checked against `reference`.
No changed plugin passed, with or without machines dying. That, and reading the code, found six other faults.

- **A checkpoint can undo a changed parameter.** An archive audited from the middle with another seed was `identical`, since a seed only makes the first state, which the checkpoint then replaced.
  To refuse every `--graph` after round 0 would leave the archive of a span with no way to try another threshold. So both stages are built, and the command refuses only if their first states differ.
- **An import began later than its archive.** The archive counts from where every output runs, and the cluster counted from the deepest node, with the latest cut of any part. An import shorter than that difference could not be audited at all.
  Both now ask `first_output_round`.
- **A replay within a pin** could not be audited without `--from`, because the earliest round was worked out from the trim alone.
- **A replay of a live run could not be resumed,** since the end of its span was chosen afresh. It now remembers what was asked for.
- **`--other-code` left no trace,** as built-in stages are no part of a graph's meaning. Under a name that was in use, the replay made with the old code passed for the new one.
- **A silent feed held every re-run at its least pace,** 25 rounds a second on an idle cluster. Its lateness grows without end, so it was always above what had been usual. We first took it for a hang after a drain.
  A feed that has not moved for 2 s now counts for nothing.

## Two more from the simulator's analysts

Of about 2,000 seeds at 1807e1b, six failed.

- 712 and 1692: a `delete` was refused, and carried out all the same. It was in a proposal on its way to etcd when a re-run was submitted, and the next step, on the old map, found the run in use. A refusal now waits until that proposal is settled.
- 676 and 1831: a replay of a graph without feeds was accepted after trimming had taken its checkpoint, and failed ten seconds later. It is now refused, and the command plans it again.
- 776 and 2016 were about the redundancy of runs that had ended, and had nothing to do with re-runs.
