# 581: Among five or more, old disks and one absent one can hide an epoch from `recover`

**Open.** A run is fed while all but two or three machines are down, etcd is lost, and of those few one stays off and the rest come back from snapshots. Start every machine before `recover` if any disk has been restored.

`recover` called the end proven, `read` exited 0 short, and other bytes were acknowledged. The real rounds come back with the absent disk, as a fork.

**Cause.** Among five or more, [one absent disk](bug-305-old-disk-hides-an-epoch.md) is not waited for.

**Why it is open.** The disks that are there are bit for bit those of a cluster in which nothing happened. So the only cure is always to wait, and then one dead machine in 600 would stop
every run after any power cut that takes etcd, until an operator forgets it. Such a cluster is promised to go on. On fewer than five machines it does wait.

**Test.** `tests/bugs/581_*.py`, which is expected to fail.

**Found by** an independent tester of the log, who attacked the fix of 305.
