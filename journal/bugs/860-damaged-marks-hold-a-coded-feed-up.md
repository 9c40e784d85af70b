# 860: A damaged file of marks can hold a coded feed up after a power cut

**Open.** The power fails under load, one of a coded feed's machines stays off, and another's file `witnessed` is damaged or cannot be read: the feed may wait, and nothing is lost. Start that machine, or `forget` it.

That falls short of P1 in the list of promises. It is the cost of the fix of [956](956-unreadable-marks-count-as-none.md), which lost acknowledged input, and was the worse bug.

**Why it is open.** The machines that are up look just as they do in 956, where the last batch had been acknowledged and two disks were old. Only that file told the two apart, so no seal can go on in one case and wait in the other.
On six machines or more the others' marks are enough, and the feed goes on without that file. A second copy of the file would make it rarer, and no more. That has not been built.

**Test.** `tests/system/logs/coded_feed_goes_on_past_damaged_marks.py`, which is expected to fail.

**Found by** an independent checker, who reviewed the fix of 956.
