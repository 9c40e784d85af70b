# Records stay apart from checkpoints

## The problem

There were four kinds of checkpoint. [Cuts at fixed rounds](cuts-at-fixed-rounds.md) made the held, the safe and the retained ones a single kind, with different lifetimes. Should the [record of a stretch](../archives/auditing-in-place.md) join them?

Much is shared already. One function of the node takes both, and both are a `Snapshot`. They have one file format, one transfer, one replicator and one choice of keepers, and a cell can start from either.
What is separate is `checkpoint/stretch_store` and `coordinator/checkpoints/stretch_keeper`, 400 lines with their headers.

## How they differ

| | a checkpoint | a record |
|---|---|---|
| is | a state, the same whoever computes it | evidence of one execution: a fingerprint of each round, as far back as that machine saw. The last of a run has no state at all. |
| lies at | multiples of a period that follows the measured rate; any may be skipped | multiples of a stride that is fixed for the run, since an audit must stop at the same rounds later |
| a machine has | some tens, in memory, listed one by one in each report | one for each second of the night, on disk alone, reported as a range |
| on a full disk | takes the room that was set aside, since only it lets input be trimmed | is left out |

These are what `choose_stride` gives at 20,000 rounds/s, and what the schedule's rules come to. They are worked out, and not timed.

| graph | all its snapshots | between cuts | between saved cuts, at least | between records |
|---|---|---|---|---|
| 900 nodes | 6 MB | 0.2 s | 0.2 s | 1 s |
| three states of 200 MB | 614 MB | 0.8 s | 4 s | 76 s |

## The ways to fold them

None was built.

| way | would delete | against it |
|---|---|---|
| Only records, and a failed cell starts from one. | the schedule, and most of `cut_keeper` | A large state goes back up to 76 s, and every writer needs that much history. To record as often as we cut would write 750 MB/s for that graph, and keep it, where now it is 8. |
| Only checkpoints, of which those at the stride are kept for good. | the record's store and keeper | Eight hours of the 900 nodes are 174 GB before fingerprints, and 28,800 lines in each report. So the one store would need files that are not in memory, and reports by ranges, which is the deleted code again. Fingerprints in every cut were [weighed before](../archives/auditing-in-place.md#fingerprints). |
| Checkpoints in memory only, and records as the only ones on disk. | the writing half of `checkpoint_store`, and the choice of cuts to save and retain | This came nearest. But a power cut would replay up to 76 s, and `--retain` could trim no closer. A run that full disks have stopped never reaches its next record, and gets out today by saving a cut at any round. Stored folders have such cuts too, so their reader would stay. |
| Take the two at once, where they fall on the same round. | nothing | It saves at most one snapshot in six, and only if strides became powers of two. Those of stored runs are not. |

## The choice

Recovery has one kind of checkpoint, and audits have their records. We had expected the third way to work, until we worked out the stride of a large state.
