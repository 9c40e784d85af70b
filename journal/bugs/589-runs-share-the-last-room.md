# 589: Three runs filled the disks while nobody coordinated

**Cause.** Each had been [allowed](bug-302-feed-fills-the-disks-without-a-coordinator.md) half of the same room.

**Fix.** It is shared among the runs that are open.

**Test.** `tests/bugs/589_*.py`.

**Cost.** With many runs open, a feed goes on for less long without a coordinator.

**Found by** an independent tester of the log, who attacked the fix of 302.
