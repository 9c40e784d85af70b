# 777: A recovery took back the trim of an output

A stopped run's output had been trimmed to round 35. etcd was put back to a snapshot and recovered, and the output then started at 17, though those rounds may have been deleted.

**Cause.** The later version had sealed the output's epoch at round 51. In the snapshot that epoch was still open from round 17, and the disks had records of it up to 55, so the snapshot's layout was taken as the longer one.
The other version's trim was then applied only as far as the start of the tail, since the two tails differed.

**Fix.** It is applied as far as the tail is known to have been written (`absorb_trim` in `cluster/reconcile`). For a feed, only within an epoch that the other version has sealed.

**Test.** `Reconcile.ATrimStandsThoughTheLogIsTakenFromAVersionInWhichItsEpochIsStillOpen`, in place of a script that ran the seed. The seed passes at c0192e5 with the change for outputs alone.

**Found by** the simulator, seed 1104133.
