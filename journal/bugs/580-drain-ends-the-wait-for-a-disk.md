# 580: A drain, or two new machines, ended the wait for a lone disk

`drain` released the absent machine that alone had acknowledged rounds, and the run went on without them.

**Cause.** [305](305-old-disk-hides-an-epoch.md)'s wait went by the present standings, and the present number of machines.

**Fix.** Whether they were few is settled once, as the recovery ends, and new disks do not count. Only `forget`, or another disk in that machine, ends the wait.

**Test.** `tests/system/recovery/drain_of_the_awaited_disk_proves_no_end.py`.

**Cost.** On a small cluster a drained machine that is off is waited for too, until it is forgotten.

**Found by** an independent tester of the log, who attacked the fix of 305.
