# 985: A change from `receive` to a receiver that says nothing of its warmth may lose samples

**Open.** A feed's command is changed from `tidelock receive` to a receiver of your own that never writes `standby: warm`: a fraction of a second may be flagged. Have it write `standby: cold` and `standby: warm`.

**Cause.** Such a standby does not count as warm beside a head that speaks, so the head's receiver is replaced where it is, after 30 s.

**What was tried.** To count it as warm after 2 s caused [933](bug-933-slow-start-passes-for-mute.md), and was undone. Now the standby takes the head from the new receiver there.
That mostly works, but in one run of nine, on a busy host, 75 rounds were flagged. That has not been traced. The new receiver may get there first; to hold it back, as for 924, is left to try.

**Test.** `tests/bugs/985_*.py`, which may fail. Its two controls must pass, and are in `tests/bugs/924_change_from_an_own_receiver.py`.

**Found by** an independent tester, who attacked the fix of 924.
