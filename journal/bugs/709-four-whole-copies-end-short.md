# 709: Four whole copies ended short if two disks were lost while a third machine was away

That is how a feed lies on five machines with one down. `read` exited 0 with half, and other bytes were acknowledged.

**Cause and fix.** Those of [586](586-absent-member-uses-up-a-loss.md): an absent member used up one of the two losses.

**Tests.** `tests/system/recovery/input_on_four_copies_survives_a_slow_boot.py`, and `AbsentAndOld.CutNothingOffFourWholeCopies`.

**Cost.** Such a feed waits for an absent member if two others have restarted, until it is back or forgotten.

**Found by** an independent tester of the log.
