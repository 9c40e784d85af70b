# 661: changing a receiver's command twice within 5 s loses samples

**Open.** A feed with a standby has its `source` changed twice within 5 s. Wait until `status` names a warm standby again before the second change.

**Cause.** Dropping the second command, which never ran at the head, fences the first, which is [lingering](bug-367-new-command-loses-samples.md) there.

**Test.** `tests/bugs/661_*.py`.

**Found by** an independent tester, who attacked the fix of 367.
