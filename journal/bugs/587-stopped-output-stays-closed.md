# 587: An output with no feed stayed closed if its run was stopped as its disks were lost

**Cause.** A run that had ended gave up waiting for an output's disks only if input bounded what they had. Since [103](103-output-catches-up-for-ever.md) a schedule does too.

**Fix.** It also does so if the run has a rate.

**Test.** `tests/system/logs/stopped_run_with_a_schedule_recomputes.py`.

**Found by** an independent tester of the log, who attacked the fix of 103.
