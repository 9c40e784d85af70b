# 954: A second change of command, just before the first one's 30 s are over, may lose samples

**Open.** A command is changed again 20 to 30 s after a change from `receive`, to a receiver that says nothing of its warmth and is slow to listen: the seconds until it listens are flagged. Let one change finish before the next.

**Cause.** The 30 s run from the first change, and the head then goes to such a standby if it is 2 s old.

**What was tried.** Nothing beyond [985](bug-985-change-to-a-mute-receiver.md), which made the loss smaller. To count the 30 s from the latest change is left to try.

**Test.** `tests/bugs/954_*.py`, which is expected to fail.

**Found by** an independent tester, who attacked the fix of 985.
