# 983: some streams that had been heard beside a feed's own were still logged after a restart

**Cause.** The first fix of 801 compared only another sender's packets of the same size, and kept five.

**Fix.** Packets are compared wherever they overlap, also the same sender's to another address, and up to 32 such streams are kept.

**Test.** `tests/system/sources/known_rival_is_left_out.py`, which its finder saw fail without the fix.

**Found by** an independent tester, who attacked the fix of 801.
