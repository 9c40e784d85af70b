# 933: a change of command lost samples if `receive` came after a slow step

**Cause.** The first fix of 985 took a standby that had yet to speak for one that never does.

**Fix.** That part is undone: the old receiver waits for its standby's word, or for 30 s.

**Test.** `tests/system/sources/change_to_a_slow_receiver_loses_no_sample.py`, which its finder saw fail without the fix.

**Found by** an independent tester, who attacked the fix of 985.
