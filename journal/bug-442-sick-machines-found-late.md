# 442: a sick machine may be set aside late, or taken back too soon

**Open.** A coordinator that loses packets may be found after 2.3 s and not 2, and a new coordinator may take back a machine that is cut off one way; this costs time, and was seen only in the simulator. `drain` a machine that is known to be sick.

**How it showed.** The fix of [326](bug-326-agents-of-a-copy-call-the-original.md) has an agent wait for a pulse before it reports. With that wait the simulator's draws fall otherwise, and cases of `OneSick` miss their limits.

**Cause.** Not traced. Meanwhile the simulator's agents leave that wait out, so no simulated test has it. That exception has to go when this is fixed.

**Test.** `tests/bugs/442_sick_machines_found_late.py`, which runs those cases with the wait and their limits unchanged, and may fail. On the present draws they pass, so it does not show the bug just now.
Of the other simulated tests, only those of `Housekeeping` fail with the wait: they crash, which has not been traced either. No seeds have been run with it.

**Found by** the simulator, and the review of changed tests.
