# 815: An output with no feed caught up for ever if its rate was changed just as its disks were lost

Status stayed unclean, and a plain `read` exited 1. Under barrier pacing a fed output waited likewise, until more input came.

**Cause.** The ceiling of the abandoned tail rests on the schedule under which it was written, and the submission had replaced that. [744](744-resubmitted-output-catches-up-for-ever.md) seals the tail then, which cannot be done without its disks.

**Fix.** The seal comes first. A submission that begins a new schedule keeps such outputs closed, and is carried out once each tail has an end or a ceiling. Nothing is written meanwhile, so a new coordinator simply begins again.

**Cost.** Such a submission waits for a seal, and at most 15 s. If the tail has no ceiling by then, as with one machine up, it has [no schedule to go by](103-output-catches-up-for-ever.md).

**Tests.** `tests/system/logs/resubmission_just_after_a_loss_catches_up.py` and the first of `NewSchedule` in tests/sim/logs/catch_up_test.cpp, which were seen to fail without the fix.

**Found by** an independent tester, who attacked the fix of 744.
