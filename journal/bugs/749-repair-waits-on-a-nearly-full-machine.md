# 749: A new copy was left to a nearly full machine, though another had room

The same as [704](704-repair-rests-on-a-small-disk.md), found separately.

**Cause.** The repair rested without telling anybody.

**Fix.** That of 704.

**Test.** `tests/system/disks/repair_goes_round_a_nearly_full_machine.py`.

**Found by** an independent tester.
