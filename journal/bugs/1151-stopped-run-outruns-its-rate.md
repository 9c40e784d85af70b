# 1151: A run that is stopped while an output catches up gets ahead of its rate

The output was computed as far as the acknowledged input went, and at once. If that input had been sent in advance, rounds were saved before they were due: 6,032 in the test, where 61 were. Their bytes were right.

**Cause.** The machines that are away may only be cut off, and saving still. Only the end of the input bounded what they had. And the nodes of a run that has ended had no schedule, so that old output is mended quickly.

**Fix.** They keep the rate while an output catches up (`Plan::clock`). Old rounds are overdue, so those are still made flat out.
The schedule now also bounds an abandoned tail that has a feed, as it did one without. So the catch-up ends a second after what is due, once that tail cannot be saving any more.

**Not chosen.** To end the output at the moment of the stop. Machines that are cut off have not heard of it, and a reader may have had later rounds from them.

**Cost.** If the output's head, a second member and every node behind it are away, a stopped run goes on computing at its rate, for as long as input that was sent in advance lasts.
A plain `read` exits 1 meanwhile, as it would before the stop. It ends when the head returns or is forgotten. Live input is never ahead, and so does not pay this.

**Tests.** `tests/sim/logs/stopped_catch_up_test.cpp`, and `tests/system/logs/stopped_catch_up_keeps_to_the_rate.py`.

**Found by** the promise check, in the night deep 617190.
