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
