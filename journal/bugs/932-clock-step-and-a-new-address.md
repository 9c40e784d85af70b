# 932: a capture was dropped after its clock had been set back and its stream then turned to another address

**Cause.** The fix of 982 began a new clock for each destination.

**Fix.** It starts from that of the same sender's stream.

**Test.** `radio/tests/system/captures/clock_set_back_holds_at_a_new_address.py`, which its finder saw fail without the fix.

**Found by** an independent tester, who attacked the fix of 982.
