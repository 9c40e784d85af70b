# 5501: `switch` refused to mend two swapped addresses

**Kind.** Wrong refusal, found by a trial of the first fix of [4633](4633-retiring-an-antenna-shifts-the-streams.md).

**Cause.** Any stream that went to another antenna was refused, also one that the layout gave to it by name.

**Fix.** A source that counts lines keeps each stream in its place, so only feeds in the same place are compared. Whoever means it keeps the antennas' order, and changes their addresses. A flag to override the check would have been given by habit.

**Test.** `next_run_test.cpp`.
