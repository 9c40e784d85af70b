# Two old disks: prove that they are old, not how much they had

A holder that has restarted counts only together with its partner, which covers one old disk. With two, as when both
machines are restored from snapshots, the seal believed them. It did keep the coordinator's count of committed rounds, and
listed those that the disks lacked as lost. But that count is a lower bound, and the feed reopened *at* it: whatever had been
acknowledged since the count was taken could be written again with other bytes, after the graph had used it. So every such
restore of a running feed left a silent gap behind the reported one.

## Options

- **Record the end elsewhere before acknowledging.** That closes the gap, and is a third copy of a counter on the path of
  every round. In etcd, its load would grow with the rate. Not built.
- **Always wait for an operator when both have restarted.** Also closes it, but no cluster would come back from a power
  cut by itself. Not built.
- **Write the note more often.** The gap shrinks and stays. The note is 7.7 KB for the observatory. Not built.
- **Use the count as a test of the disks.** If both stop short of a round known to be committed, both are old, and their
  word on the end is worth nothing. The feed waits, as if they were away. Chosen; it is one line of `choose_end`.

The last changes what must be fresh. The count no longer has to reach the true end, only to pass the snapshots, and
snapshots are minutes old where the count is a second. It also keeps the segment open, so the right disk can still come
back and nothing is lost. Before, the seal had already happened by the time that anybody read the message.

## When the count is old too

A healthy graph runs on without etcd, so the note can be any age. But no node runs a round before its input is committed,
so the graph is a witness (`coordinator/logs/evidence`): a node's round, a checkpoint's piece and an output's record each show
how far a node got, and each link's delay carries that back to the feeds. It comes from the reports that agents send anyway,
and is worked out only for feeds that have lost both their processes. The seal of such a feed waits until every machine that
is up has read its disk. One field was added to the report: what an agent has fetched for an input node and the node has
not yet run, which would otherwise be computed with bytes that the log no longer has.

A connected client knows best of all, but is not asked: the seal would have to wait for clients that may not exist. If
nothing else has noticed, the reopened log refuses it for a gap, and it now says which acknowledged rounds were lost.

## Checks

`tests/sim/recovery/old_disks_test.cpp` leaves one kind of witness at a time; 6 of its 7 tests failed before, and the other guards the operator's seal. We feared false
alarms, since last rounds that were damaged on both disks can look as if they were never written, so rounds that are trimmed,
decayed or known to be lost count as shown. The hunt found no false alarm, but one true one in 15,000
seeds: having erased a feed's rounds, it saw nothing left to protect, and gave both machines old disks. Its operator now
seals such a feed, if no drive has any record of the last confirmed round, sound or not.

## Disks that only cannot be read

The checker restarted both holders while their reads failed, for 3 s (`unreadable`, `unreadable_tail`). The feed then stayed
closed for good, and status blamed old disks. There were two causes; `old_disks_test.cpp` has a test of each.

- The agent could not read its folder's label, and wrote a new one, so the disk became another for ever. It now stops, with a
  message, if the label is there and the read comes back short.
- Records that could not be read counted as never written. With no witness of a later round, a seal would have cut them off as a
  torn tail. They now count as decayed: the segment ends after them, status names them, and the scrubber takes them back once
  they can be read. Stopping the agent here too would have let one bad sector keep a whole machine out.

The price is that a last write which really was torn, and which neither disk can read at the seal, is reported as lost though
it was never acknowledged.
