# 589: Three runs filled the disks while nobody coordinated

**Cause.** Each had been [allowed](302-feed-fills-the-disks-without-a-coordinator.md) half of the same room.

**Fix.** It is shared among the runs that are open.

**Test.** `tests/system/disks/three_runs_go_on_after_their_feeds_fill_the_disks.py`.

**Cost.** With many runs open, a feed goes on for less long without a coordinator.

**Found by** an independent tester of the log, who attacked the fix of 302.
