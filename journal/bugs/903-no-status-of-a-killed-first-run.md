# 903: `status --dir` refused a folder whose first `run` had been killed

`read` and `runs` worked, but nothing said how far the feeds were acknowledged.

**Cause.** Unless the run had ended, `status` wanted the status that `run` leaves behind when it stops in order.

**Fix.** It does without, and goes by the machines' folders alone.

**Test.** `tests/system/status/killed_folder_has_a_status.py`, which was seen to fail without the fix.

**Found by** an independent tester.
