# 931: a sender's other polarisation, first heard in a gap, became the feed's stream

**Cause.** The fix of 987 turned for good to a stream that it had never compared.

**Fix.** Such a stream waits for half of `--hold`, in case the feed's own returns and shows it to differ. It never takes that one's place for good.

**Test.** `tests/bugs/931_*.py`, which its finder saw fail without the fix.

**Cost.** A stream that is turned to another address pauses for that long. One that is first heard in a longer silence cannot be told from it, until the feed's own returns.

**Found by** an independent tester, who attacked the fix of 987.
