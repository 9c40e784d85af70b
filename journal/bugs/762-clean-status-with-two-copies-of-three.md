# 762: Status was clean for three seconds after a third machine's return, though it had none of the open epoch

An operator who then replaced the other two disks lost those rounds.

**Cause.** An open tail counted as full once its own members had it, and a pair takes a third in only when that has settled.

**Fix.** While three machines take work, a tail's rounds need three copies, as a sealed segment's do.

**Cost.** Status turns clean some three seconds later after such a return.

**Test.** `tests/system/status/two_copies_of_three_are_a_problem.py`, which was seen to fail without the fix.

**Found by** an independent tester of the log.
