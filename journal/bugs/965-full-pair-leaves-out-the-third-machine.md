# 965: A log on two full disks left out the third machine, which had room

That one had been away just as they filled. What it had missed stayed on two disks. The tests of 585 and 747 then failed to set up, since its disk never filled.

**Cause.** A machine was taken in by a successor, which full disks cannot write, or by a seal if two machines had room.

**Fix.** A tail whose members are all full is also sealed if the one machine with room would make it wider.

**Cost.** One seal of a log that stands still anyway.

**Test.** `tests/system/disks/full_pair_takes_the_third_machine_back.py`, which was seen to fail without the fix.

**Found by** its author, while running the test of 747 with pauses of single agents.
