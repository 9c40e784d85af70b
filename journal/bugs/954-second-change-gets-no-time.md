# 954: A second change of command, just before the first one's 30 s were over, lost samples

The head went to a receiver that says nothing of its warmth, and was not yet listening.

**Cause.** The 30 s for which the old receiver may go on ran from the first change.

**Fix.** They run from the latest.

**Cost.** The old command runs on for as long as changes follow each other more quickly than that, and no new one gets ready.

**Test.** `tests/system/sources/change_of_a_wrapped_receiver_loses_no_sample.py`, which was seen to fail without the fix.

**Found by** an independent tester, who attacked the fix of [985](985-change-to-a-mute-receiver.md).
