# Status goes by progress

**Problem.** Status was clean unless some part had found a cause. Four faults had none that any part looked for: [2100](../bugs/2100-sound-head-is-blamed-for-slow-members.md),
[2204](../bugs/2204-guest-stays-where-large-packets-are-lost.md), [2205](../bugs/2205-trimming-stops-where-large-packets-are-lost.md) and [2517](../bugs/2517-etcd-with-logins-is-never-compacted.md).
Large pings had been given one more trigger in each of 1605, 1664 and 1908, and each time the next kind of traffic was left out.

**Rule** (`coordinator/runs/standstills`). A thing that has work waiting has a position, and stands until that changes. After 2.5 s its machine sends large pings to its peers, and to two others if it has fewer, unless they pass nowhere ([1664](../bugs/1664-large-pings-stop-a-graph-of-small-frames.md)).
After 10 s it is a problem in status, with that machine.

| thing | has work waiting if | position |
|---|---|---|
| a log | its head has synced rounds that are not committed | the commit mark |
| a log with a member that is slow to receive | the same | the same, less 90% of the schedule's rate |
| a part of the graph | no input node lacks a committed frame, and no node waits for its clock | the sum of its nodes' rounds |
| the checkpoint | every node has taken a cut beyond the safe one | the safe cut |
| the trim | the next plan trims more than etcd's, or etcd's more than the disks know | the sum of the logs' starts |

It judges no machine itself. Large pings lead to the existing rule for partitions. A slow member is handed to `Stragglers`, only if another machine could take its place, and loses only the logs that it follows.
At first every slow member was. Where all networks were slow, three machines were tried in a minute, so now none is while another is doubted.

## Options

All the hard part is in "has work waiting". These were rejected by reading the code, and not built:

| option | why not |
|---|---|
| A thing is due if it is behind the schedule. | A feed whose sender has not begun, or a recording that has been used up, is behind for good. |
| What was due ten seconds ago must have been reached. | A run that is a minute behind, and catching up, would be a problem. |
| A checkpoint is due once the nodes have passed a multiple of the period. | The period halves while a graph rests, so they have passed multiples at which nobody took one. |
| The trim is due if a log has more than its retention. | The last cut, and what a writer may resend, hold it back for good in an idle run. |
| Every log must keep its rate. | An overloaded run would never be clean. Status has `overloaded` for that. |
| A guest's machine pings the head of its host's feed. | Either end of a broken path may be set aside, so a guest could cost the recording its head. |
| The directive replaces the head's own trigger for large pings. | A directive may itself be too large for that path. |

**Left.** A graph that goes round in rewinds moves, by this rule; `deaths` names that. A guest's standstill is in its own status, and not in its host's. Audits and replays are held back on purpose, and are not watched.

**Tests.** `tests/sim/runs/standstills_test.cpp` blocks one lane at a time while pings pass, and holds idle and very slow runs to a clean status.
