# 924: a change of command ended a user's own receiver and its standby together

**Cause.** Only a source that had said how warm it is was kept for its turn, though one that says nothing counts as warm after 2 s.

**Fix.** Those take turns too. The head's successor is held back for 2 s, as after a failure, so that the head goes to the standby.

**Test.** `tests/system/sources/change_of_a_wrapped_receiver_loses_no_sample.py`, `tests/system/sources/change_of_a_wrapped_receiver_loses_no_sample.py`, which was seen to fail without the fix.

**Cost.** Status lists that as a problem for a moment.

**Found by** an independent tester, who attacked the fix of 725.
