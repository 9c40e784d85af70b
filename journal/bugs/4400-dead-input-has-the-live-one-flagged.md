# 4400: After a wait, a dead input had the live one flagged

**Found** by a trial: a board with one dead input, and a pause of 10 s.

**Cause.** Reading one piece took the square of its gaps, up to 22 s, and the head took its own machine for absent meanwhile.

**Fix.** [An outline of the gaps](../observatory/an-outline-of-the-gaps.md) for the first, and [the rule of 4406](4406-busy-disks-flag-what-waited.md) for the second.

**Tests.** `Stream.TheGapsOfADeadInputMakeNoQuadraticWork`, and 4406's.
