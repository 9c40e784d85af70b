# Histories are not merged: prove where a run ends, or keep both versions

## The problem

[The first `recover`](the-disks-are-the-truth.md) joined whatever plans the disks offered, field by field, and reopened a feed unless a rule said that an absent
disk might hide its end. Each rule was sound for the history that we had in mind. Reviews then found histories that we had not:

- Two stale disks, told to `forget` the others, reopened a feed short of what had been acknowledged. When the others returned, the join took
  the higher epoch, and their rounds were deleted.
- Two machines that have seen nothing since a snapshot will serve it, and nothing inside the cluster can tell them. Both histories then opened "epoch 3",
  so one file name stood for two sets of bytes.
- Checkpoints computed from one history's input were used with the other's, which is wrong output.
- With `--shifts` the simulator failed 5 of 1,000 seeds, and we had left that mode out of CI.

They have one cause. A join assumes that its arguments are two views of one history. Once two sets of machines have each acknowledged other bytes for a round,
there is no right answer for a join to give.

## What we chose

Three rules. Everything else follows from them.

1. **No two histories share an epoch.** An epoch is its number and the term of the coordinator that opened it. A file's name thus says whose bytes it holds.
2. **A run goes on only when its end is proven** (`src/coordinator/logs/proof.hpp`): at most one disk is unheard, every plan on the others has been taken in, and each feed is sealed.
   An operator's word is no evidence, so a disk that was forgotten still counts as unheard. A run that cannot be proven can be read, and its successor is a new run.
3. **Versions are compared, and never mixed** (`src/cluster/versions.hpp`). Each plan has a version vector. If one version has all of the other's input, it is the run.
   If each has input that the other lacks, both are kept, one as a *fork* under another name, until a person deletes one. The agent, the coordinator and the client use the same comparison.

## The options

The designs were weighed by looking for a history that breaks them, and then by the simulator. Those marked † were built first, and failed there or under review.

| question | option | what happens |
|---|---|---|
| A disk returns with rounds that the run has replaced. | Delete them.† | It is the bug. |
| | Refuse to start its agent. | Nothing is lost, but the machine is out, with every other run on it, and the rounds cannot be read. |
| | Keep only the disputed rounds aside. | They cannot be read or audited without what came before, so it needs a second kind of run. |
| | **Keep the version as a run.** | `read`, `export`, `audit`, `delete` and the repairer work unchanged. Common files are hard links, so it costs no room. |
| Checkpoints of another history. | Tag each with its timeline. | A plan that lags gives the wrong tag, and that is just the case in hand. |
| | **Drop them before obeying the new plan** (`src/agent/folder/carry_over.hpp`). | The agent has both versions, and knows the first round at which they differ. |
| Telling files apart. | A folder for each history. | Every recovery would move every file, and a served snapshot does not know that it is a new history. |
| | **Unique epochs.** | Only a name changes. |
| One mirror of a feed is absent. | Keep the feed closed.† | Among 600 machines one is always away, so no recovery would end. |
| | **Go on, and call the end provisional.** | The disk that is present has every acknowledged round, unless it is old too. Then the other's return makes a fork. |
| Who keeps the name. | The version with more input.† | A stale pair that had been fed for longer took the name from the live run. |
| | **The one that was fed last**, and only until the run goes on. | Once it takes input again, the name never changes hands. |
| Which order is the later. | Sequence numbers.† | Two histories count alike. A stop in one outranked a later resumption in the other. |
| | **A hybrid clock.** | It is causal within a history, and follows the wall clock between them. Two histories have nothing else in common. |

A fork that has the same bytes as its run, as when an antenna has resent what it had, is compared and deleted (`src/coordinator/recovery/fork_check.hpp`).
Otherwise an operator would learn to delete forks unread.

## Clients

At first a client took any epoch that it had seen, and the recovered plan lacked, for written. In about one seed in 1,000 etcd lost an epoch that no disk had heard of, and a client gave up
for nothing. The same rule erred the other way too: if old disks ended a known epoch short, a follower went on with the other history's rounds.
Trusting the recovery's proof would have kept that. A client now notes how far it has been told that each log is committed, and goes on if all of that
comes from input that the plan has. Machines keep checkpoints by the same rule.
It holds as well against machines that serve an old snapshot with no recovery, whose plan a client used to take once its numbers were higher. There it waits, since they may yet be overruled.
An output runs ahead of its feeds by the links' delays, so its
reader fetches the graph when the ends alone leave doubt. Putting those leads into the plan would have cost a number for every pair of a feed and an output.

## Outputs that have ended

A late disk may name an epoch of an output that the recovery never heard of. Such an output used to be computed again as far as the input went, so a stopped run's grew after
followers had been told its end. If that disk is the only one missing, it now adds nothing unless it holds later rounds. Never to lengthen would be simpler, but a round
on that disk alone may have been saved, if its other disk is old, and nothing tells that from one that was not. To keep followers waiting while any disk is unheard would be for ever among 600 machines.

For the same reason a fork with the run's own input stays for as long as it has saved more of an output than the run has.

## What it cost

We had hoped for less code. `recover` decides less: the rule for open tails, the wait for a saved fence, and the effect of `forget` are gone. But it is longer,
since a fork has to be made, given its files, and described. The cost to an operator is that with two disks gone for good, a run can no longer be talked into going on.

## Wrong guesses

- *That a version which is not yet known to differ may be taken in at once.* Only a tail's members know whether it was written to. A plan from a bystander looked harmless,
  and its trim and its retention were applied to the other history's rounds. Such an offer now waits until the other disks have spoken.
- *That the longer of two outputs is the better.* A bystander's plan can show an output that was made from rounds which it does not know to have been fed. No output is now
  taken from a version that has opened an epoch of its own while a quorum of that epoch's members is away. We found that by reading; no seed had.
  Our first rule did not ask who was away, and three seeds then showed it dropping saved output.
- *That a plan file which has been replaced is gone.* A power cut brings it back, and it looked like a fork.
- *That a fork gets its files once.* A late disk adds epochs to it, and they must be linked too.
- *That the time of a run's last epoch is its greatest.* After a clock had jumped back, a deletion did not cover an earlier epoch, and the deleted run came back as a fork with no files.
- *That a deleted run needs no graph.* Its fork does.
- *That a cluster's id settles whose a disk is.* An etcd that is emptied before any run has started is given a new id, so one cluster can have two. A disk is
  refused only if the cluster has never heard of it, and not while a recovery may still hear of it from another. Our first try at that let every stranger
  wait, even one that the recovery had judged, and the checker saw it taken in when a plan file restored its machine's standing. The second stopped it once, and it got in when it was restarted. The third named the disks that
  `recover` had judged, and missed one that was down just then. The record now notes whose each disk is as it joins, so the verdict needs nobody to be present.

Some failures of the invariants on generations and orders ceased when orders were given the hybrid clock. We did not trace them to their cause.

## What we had left out

We compared only input, and let clocks say what a deletion covered. Both lost rounds; see bugs [171](../bugs/171-pin-lost-to-a-stale-history.md), [175](../bugs/175-a-forks-orders.md),
[106](../bugs/106-no-checkpoint-after-a-recovery.md), [122](../bugs/122-deletion-took-later-rounds.md) and [121](../bugs/121-original-disks-after-a-backup.md).
So there is a fourth rule: **a version goes only if what is left has every round that it must keep, and every order.** The two are joined on trial, the result is held against each, and if it fails both are kept.

## The rules in full

Machines that went on from an old etcd, or without a disk that knew better, may have been fed other rounds than the rest. The two histories are never merged.
If one has all the input of the other, it becomes the run. If each has input that the other lacks, both are kept, and one becomes a **fork**:
a stopped run with a name like `dusk-fork-3fa2`. So it is too if one has trimmed rounds that the other keeps for a pin or a longer `--retain` that the first never heard of,
or if one has saved output that the other might not be able to make again. If both are found before the run goes on, the one whose feeds were last opened and written to keeps the name `dusk`. With the same input, it goes to one whose machines have deleted input that the other counts on.
If a disk brings one later, the version that is in service keeps it. A [guest](../../docs/guests.md) forks likewise if its two histories have saved different outputs.

| you see | because | do |
|---|---|---|
| `the disks disagree on the input of run dusk, and its versions are kept as the runs dusk and dusk-fork-3fa2` | It has forked. | Read both, [export](../../docs/archive.md) what must last, and `delete` all but one. Either can be resumed. |
| the same, with a name like `dusk-9c41e07b` | Each history began a run named `dusk`. They are separate runs, and the one found second was renamed. | The same. |
| the fork has gone by itself | The run has all of its rounds, with the same bytes, as when an antenna sent them again. | Nothing. A fork that you have resumed or pinned stays, and so does one that has saved more output than the run has yet. |
| `the disks disagree on the input of run dusk, and another version has that name now`, from `feed` or `read` | It had been following the other version, and stops rather than join rounds of both. | Look at `runs`, and start it again with the `--run` that you mean. What it has read may be the fork's. |
| `run dusk-fork-3fa2 may still need its files`, from `delete` | The fork does not have all its own copies yet. | Wait, or bring back the machines that are away. |
| a run that you deleted is back, stopped | Another history has input, output or a pin that the deletion did not know of. If the deleted run had other input for those rounds, it has a fork's name. | Read it, and delete it again if you mean to. |

Where both histories stopped or submitted a run, the later order stands, also if one of them becomes a fork. But of two `--retain`s that were given without knowledge of each other the longer stands,
and a fork's never shortens the run's. Rounds that the shorter had deleted by then stay trimmed, or count as lost if they have a pin. Those that a disk still has are kept. A fork's own pins stay with it, and the run gets them too, as far as it has not trimmed their rounds. Those that it has only inherited do not keep it from being deleted. A pin stays unless a history that knew of it has let it go.
