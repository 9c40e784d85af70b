# 103: An output with no feed caught up for ever after two disks were replaced

It had long been computed again, but nothing said how far the lost disks could have got. So `read` and `export` failed for the rest of the run.

**Cause.** With no input, no last round and too few of its old disks, [there was no ceiling](../recovery/outputs-catch-up.md).

**Fix.** No node runs a round before it is due, so the schedule gives one. It is used only where no wall clock comes into it: the run has not been resumed or
recovered since the tail was opened, and some agent has run all that time, and so has carried the schedule on.
Otherwise, and under `--rate max`, nothing that survives bounds what the lost disks had, and it still takes `seal --output`.

**Tests.** `tests/system/logs/output_with_no_feed_catches_up.py`, and two in `tests/sim/logs/catch_up_test.cpp`. Three others there, of an output without a ceiling, now run without a schedule.

**Cost.** A field more in the plan. A run that is stopped while it catches up computes as far as was due, which is up to a second beyond what it can have saved.

**Found by** the review that listed the known bugs at c29404f.
