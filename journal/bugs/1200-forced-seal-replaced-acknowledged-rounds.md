# 1200: Acknowledged rounds were replaced by another history's, with every disk intact

**Found by** a tester of the known issues. Three machines of six acknowledged 1,000 rounds. The other three went on from a snapshot of etcd, were sealed with `--accept-loss`, and were fed
1,000 others. When all six were back, one night in three had only the second input, and a clean status.

**Cause.** `recover` had no part in it, though that was the first guess. What varied was whether the snapshot was taken before or after the feed had moved to the first three machines.
If before, their plans named an epoch that etcd had never heard of, and the run forked. If after, their plans were all in etcd's own past, and only their log files knew more.
Outside a recovery a forced seal made its end final, so those files were never looked at. A pause of 0.2 s before the snapshot was enough to show it.

The same rounds were lost in two more ways. A machine that had only been cut off did not look at its files again. And a recovery that sealed the epoch at its true end passed for
part of the other history's past, since it had never served.

**Fix.** A guess is never final. It notes every disk that held the epoch, and how much it knew each to have (`EpochEnd::guessed_from`). A disk with more is heard as any late disk is:
the feed is sealed again, or forks if it has been fed since. A version that has sealed the epoch later counts too, whether or not it served.
If the first disk to return cannot show the end by itself, it is guessed again ([1980](1980-returning-disk-closes-a-feed.md)). That does not bar the run, as a guess after `recover` does.

Marking the end as provisional, as a recovery does, would not have been enough: that takes every disk which has seen the same fence to have had its say.
Nor would one bound for all disks: a member that is present may have shards beyond the end, which nobody can decode yet.

**Cost.** A field in the plan. After a forced seal, a disk that returns with rounds that were never acknowledged makes a fork too, or closes a feed that has not been fed since.
The whole run, with its other feeds, then waits until that feed has been sealed again.
Nothing tells those from rounds that were. Ends that an earlier release guessed stay final.

**Test.** `AForcedSeal` in tests/sim/recovery/guessed_ends_test.cpp, and tests/system/recovery/rounds_given_up_by_a_seal_return_as_a_fork.py.
