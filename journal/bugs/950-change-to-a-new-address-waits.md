# 950: a change of command to where the packets had been turned lost 10 s more

**Cause.** Since 784 both old receivers kept their turn, though neither got a packet.

**Fix.** Only the head's does. A standby that gets none is replaced at once, and then takes the head.

**Test.** `tests/system/sources/change_to_a_new_address_does_not_wait.py`, which its finder saw fail without the fix.

**Found by** an independent tester, who attacked the fix of 784.
