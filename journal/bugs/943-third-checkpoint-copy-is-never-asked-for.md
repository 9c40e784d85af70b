# 943: a run with `--retain` stood when exactly two of five disks had room

**Cause.** Since 900 nothing is trimmed until a checkpoint is on three disks. Copies follow a chain of buddies that have room, which went round those two.

**Fix.** When the chain comes round too soon, a full machine is asked, which has room set aside for that.

**Test.** `tests/system/disks/third_checkpoint_copy_is_made_on_full_disks.py`, which its finder saw fail without the fix.

**Found by** an independent tester, who attacked the fixes of 760 and 900.
