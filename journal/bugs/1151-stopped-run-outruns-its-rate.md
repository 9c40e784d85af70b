# 1151: A run that is stopped while an output catches up gets ahead of its rate

**Open.** The output is computed as far as the acknowledged input goes, and at once. If that input was sent in advance, rounds are saved before they are due: 6,032 in the test, where 61 were. Their bytes are right. 66fdb0d does the same.

**Cause.** The machines that are away may only be cut off, and saving still. So only the end of the input bounds what they have. And the nodes of a run that has ended have no schedule, so that old output is mended quickly.

**The choice.** To keep to the schedule would make a stopped run compute for as long as its input lasts, and a plain `read` would fail until then.

**Test.** `tests/system/logs/stopped_catch_up_keeps_to_the_rate.py`.

**Found by** the promise check, in the night deep 617190.
