# 661: changing a receiver's command twice within 5 s lost samples

**Cause.** Dropping the second command, which never ran at the head, fenced the first, which was [lingering](367-new-command-loses-samples.md) there.

**Fix.** A command that never ran fences nothing.

**Test.** `tests/system/sources/second_change_of_command_loses_no_sample.py`.

**Found by** an independent tester, who attacked the fix of 367.
