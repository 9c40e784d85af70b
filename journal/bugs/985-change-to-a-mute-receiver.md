# 985: a change from `receive` to a receiver that says nothing of its warmth lost samples

**Cause.** Such a standby does not count as warm beside a head that speaks, so after 30 s the head's receiver was replaced where it was. To count it as warm after 2 s caused [933](933-slow-start-passes-for-mute.md).
A second fix gave the head to the standby, and still lost samples on a busy host. Three clusters on one core showed why: the head went back beside its node as soon as the new receiver there was 2 s old.
That one was not listening yet, or the standby had not yet logged the time between.

**Fix.** After the 30 s the head goes to such a standby while the old receiver still runs. And where nothing presses, a receiver that says nothing is given 10 s, not 2: before the head
follows its node there, and before the head's old receiver is ended on its account.

**Test.** `tests/system/sources/change_of_a_wrapped_receiver_loses_no_sample.py`. It was seen to fail without the fix, on one core, and so was its case `slow` on any host. Its controls are in `tests/system/sources/change_of_a_wrapped_receiver_loses_no_sample.py`, `tests/system/sources/change_of_a_wrapped_receiver_loses_no_sample.py`.

**Cost.** Those waits, and two more fields in a report. A receiver that needs over 10 s to listen, or over 2 s in a drain, must write `standby: cold`; nothing else can show that.

**Found by** an independent tester, who attacked the fix of 924.
