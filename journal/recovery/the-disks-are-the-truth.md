# The disks are the truth: noticing an old etcd, and rebuilding it

The sections on absent machines and on merging were replaced by [Histories are not merged](histories-are-not-merged.md), which says where they failed.

## The problem

After an etcd snapshot was restored, agents deleted both copies of 100,000 acknowledged rounds, because the old plan gave those rounds to other machines.
The one check, that no tail's epoch had gone back, did not see it, since only sealed segments had moved. Where the check did fire, the agents
refused to start, and nothing could bring the run back. With etcd empty, a new run began in silence beside the old one's files.

These designs were weighed by looking for a history that breaks them. Only the last of each was built.

## Noticing

- *Compare the plans.* That was the old check. It needs a rule for every field, and missed one.
- *Number the changes.* Machines that were down since before the snapshot can start first, and count the restored etcd up past the others.
- **Number them, and name the term,** as Raft does. Whoever takes over draws a random term, and the record keeps the latest 256.
  A plan's file name has its position, so one listing tells an agent whether etcd includes all that its disk has seen.

An agent that knows better does not merely stand aside, or the others would go on without it. It writes `suspended` into etcd's own record, and everybody follows that.
No check can help if every machine that knows better is absent.

## Deleting

Files used to go when the plan failed to mention them. Now there are three orders, and none can go stale.

- A **trim** and a **tombstone** are true for ever once they are true, so an old copy of either is harmless.
- A **release** of a copy is not: the better copies may have gone since. So it is never stored. It is in the answer to a report,
  for one version of the map, and is given only while two holders' current reports show the whole segment.

Files that no segment accounts for are left until their rounds are trimmed or the run is deleted. That is at most a window for each failure.

## What an absent machine could hide

A recovery may know a feed up to epoch 5, while epoch 6 went on, on two machines that are now absent. To reopen the feed would accept other bytes for acknowledged rounds.

- *Require every machine.* Among 600, one is always away.
- *Require a majority.* The cluster itself does not: a minority goes on if it has etcd. So a majority proves nothing.
- **Write ahead.** A holder syncs nothing in an epoch until the plan that opens it is on its own disk, and a seal waits until one of the old pair has the fence on disk.
  Then one missing disk can hide nothing. With two or more missing, a tail is still safe if it was open and both of its pair are present.
  All other feeds stay closed, and are named, until all but one of those machines are back or forgotten. Outputs are computed again.

This puts a sync on the path of a failover. We first made a holder wait before *taking its role*. With every disk full, no plan could be saved, the logs had no heads,
and readers could not learn their ends; the `full_disks` scenario caught it. Now only the writes wait. A trim goes ahead on a full disk, since it is what makes room.

It is cautious for ended runs: with two machines absent, any of them might have been resumed on those two.

## Merging

An agent names its plans that etcd's history lacks, and neither replaces nor overrules one until the run's record says that it has been merged.
The merge is a join, so order and repetition do not matter, a coordinator can die halfway, and a machine that returns a week later
is heard by the same code. We had first planned for the coordinator to pull every machine's files, which is 60 GB for 1,000 runs on 600 machines.
Naming a version by its position means that each is sent once.

Epochs and sequence numbers then leap to the time in microseconds, or 2^32 past the highest seen if that is more. "One more than the highest seen" would
not fence a machine that took part in an earlier recovery which these missed.

## When only some keys have gone

The recovery fuzzer deletes a few keys, or puts old values back. With a run's entry gone from the index, no client could find the run by
its name, and yet `recover` said that etcd was current. It acted only on damage that an agent had happened upon, and an agent has the open runs in memory and
the graphs on its disk. Even a recovery wrote only what had changed, so it put back neither the entry of an open run nor a graph.

- *Rebuild on every `recover`.* It is the simplest, but halts a healthy observation, and `tidelock run` calls it at every start.
- *Have the coordinator mend each kind of key in the background.* That is a mechanism for each kind, and a steady load, for what only a careless hand does.
- **Have `recover` look.** It reads each run as a client would (`src/coordinator/recovery/record_check.hpp`): two or three calls for each. A miss counts only if the
  cluster's record was the same before and after, so a run that changes meanwhile raises no alarm. Any miss leads to the one full recovery, and that now writes all of each run anew.

It does not see a closed run whose entry and records have all been put back together, since they agree with each other.

## The rules in full

The agents stay up, and delete nothing. They also acknowledge nothing, so the antennas must hold
their frames. An agent that starts finds this out first. One that was running goes on, as it does while etcd is down, until it hears of it: within
half a second of etcd's answering, if it can reach etcd or the coordinator. What it acknowledged until then is on the disks, and `recover` keeps it.

It lists the runs that it found. Those that were under way go on as soon as they are [proven](../../docs/runs.md#when-a-run-goes-on). Runs that were stopped stay stopped, and deleted
ones stay deleted, unless [another history](../../docs/runs.md#two-versions-of-a-run) has more of them. Start any `feed` that has given up again, `--from` its last `acked`.

It is also the remedy if only some of etcd's keys have been deleted or changed, so that a run is listed but cannot be read.
It reads each run's keys, and rebuilds them all if one is amiss.

| it says | because | do |
|---|---|---|
| `waiting for 600 machines; 598 up` | Fewer agents are up than you said. | Start them, or run it again with a smaller number. |
| `not heard: machine m7, which is absent` | It had to do without that disk. One alone holds the runs up only if others have restarted. | Start m7, which needs no second `recover`. If it is gone for good, `forget` it. |
| `it is drained, but would have taken work` | A drained machine works when fewer than two others are up, so its disk counts like any other. | Start it. To keep a retired machine from counting, `forget` it when you retire it. |
| `not heard: machine m7, which has another disk than it had` | The disk was replaced or wiped. | Put the old disk back, if you have it. |
| `a run, a stop or a deletion that only those disks knew of is missing` | Two or more disks are not heard. | Bring back all but one of them. Then look at `runs` again. |
| `these disks are of several clusters, and none has most of them` | An empty etcd belongs to the cluster that has the most disks present, and there is a tie. | Start more of your machines, or stop the others. Run it again. |

An agent whose folder is another cluster's says `this folder has the runs of another cluster`, changes nothing, and exits.
Give it the right disk, or an empty folder.

After `recover`, a run takes no input and computes nothing until it is **proven**. Its feeds reopen by themselves once all of these hold:

1. At most one of the cluster's disks has not been heard. Two could have acknowledged rounds that no other knows of.
   So could one, together with disks that have since gone back in time. Even one is therefore waited for if any other has restarted, until you `forget` it. A restart counts until that machine [has caught up](../../docs/limits.md).
2. The plans on every machine that is up have been taken in.
3. The machines of each feed have shown where it ends.

With the disks there, that takes a moment. A run with no feeds, an audit and a replay need only the second.
Meanwhile the run can be read, but a plain `read` exits 1 if it cannot learn the end. `feed` waits, and `status --json` has `"end_is_proven": false`.

| you see | because | do |
|---|---|---|
| `the run waits until its feeds are sealed` | The second or the third does not hold yet. | Wait. If it stays, status names the feed and its machines. |
| `feed dish is closed, since the disks of m7 and m9 may have later rounds` | The first does not hold. | Bring back all but one of them. |
| `run dusk can be read, but takes no more input` | The same, or you have given up disks or rounds. `submit` refuses to resume it. | The same, or go on as a new run. |

**If those disks are gone for good,** `tidelock forget $CLUSTER m7` for each lets the old run's logs end without them. If a feed still has no end,
use `tidelock seal $CLUSTER --run dusk dish --accept-loss`, and likewise with `--output` for an output that status calls closed. The run can then be read to its end, and exported.
Once it has ended or been stopped, built-in stages' output that only those disks had is computed again.
**Neither command proves anything:** a disk that was given up still counts as not heard, so the run takes no more input.
If the disks come back after all, their rounds are added, and it can go on.

On a folder whose cluster is not running:

There `status` has the machines and the nodes' counts as they were when the run ended, and counts the copies that the folders have now. It reads the logs back, up to 32 GiB in all. Beyond that it checks only the files' ends, and lists that as a problem.
A copy of a folder is a cluster of its own, and nothing that is done to it reaches the original.

`tidelock run` ends when its own run does. Any other run in the folder that is under way then pauses, as does one that
was interrupted: `runs` still calls it running, and it goes on whenever the cluster is started, until you `stop` it. If it has sources, an audit or a replay that starts the cluster lets nothing be trimmed.
`read --follow` waits for that, rather than end short.
