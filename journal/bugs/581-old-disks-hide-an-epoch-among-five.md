# 581: Among five or more, old disks and one absent one hid an epoch from `recover`

A run was fed while all but two or three machines were down, and etcd was lost. Of those few one stayed off, and the rest came back from snapshots.
`recover` called the end proven, `read` exited 0 short, and other bytes were acknowledged.

**Cause.** Among five or more, [one absent disk](305-old-disk-hides-an-epoch.md) was not waited for.

**Fix.** It is waited for on a cluster of any size, if any other machine has restarted. A machine that has kept running cannot have an old disk, so if all have, nothing waits.

No design avoids that wait. The disks that are there are bit for bit those of a cluster in which nothing happened. More witnesses of an epoch would need a fourth machine,
and three of five are promised to go on by themselves. Of the two waits this is the cheaper, since it begins with an operator's command and ends with another.

**Tests.** `tests/system/recovery/old_disks_hide_no_epoch_among_five.py`, and `AbsentAndOld.HideNoEpochFromARecovery` with the two after it.

**Cost.** Availability. If a power cut takes etcd and one machine, no run takes input until that machine is started or forgotten; `recover` and status name it.
So E6 in the list of promises holds only if no other machine has restarted, or after `forget`.

**Found by** an independent tester of the log, who attacked the fix of 305.
