# 815: An output with no feed catches up for ever if its rate is changed just as its disks are lost

**Open.** Two of an output's disks are replaced, and within seconds the run is submitted with another rate, last round or pacing: status stays unclean, and a plain `read` exits 1. Change those only under a clean status, or use `seal --output --accept-loss`.

Nothing is lost, and `read --follow` works. Under barrier pacing a fed output waits likewise, until more input comes.

**Cause.** The ceiling of the abandoned tail rests on the schedule under which it was written, and the submission has replaced that. [744](bug-744-resubmitted-output-catches-up-for-ever.md) seals the tail then, which cannot be done without its disks.

**Why it is open.** The submission would have to leave the old schedule's ceiling in the plan, which has no field for it. That has not been built.

**Test.** `tests/bugs/815_*.py`, which is expected to fail.

**Found by** an independent tester, who attacked the fix of 744.
