# 600: a head kept its place, whatever it lost, if its standby had lost anything

**Cause.** The head was never handed to a lossy standby, and one that lost packets steadily was never starved.

**Fix.** A starved head goes to whichever has the next rounds. A receiver that loses over 1 packet in 10 says that it is cold, and a cold head goes at once to a standby that is not. A head does not go home to a lossy receiver.

**Test.** `tests/system/sources/lossy_standby_fills_the_heads_gaps.py`.

**Cost.** If that much is lost before it reaches either, no standby is warm for [10 s](662-heavy-loss-holds-up-a-drain.md). At just 1 in 10 the head may move to and fro, which loses nothing.

**Found by** an independent tester, who attacked the fix of 363.
