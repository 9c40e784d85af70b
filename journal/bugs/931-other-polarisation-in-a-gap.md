# 931: a sender's other polarisation, first heard in a gap, became the feed's stream

**Cause.** The fix of 987 turned for good to a stream that it had never compared.

**Fix.** It no longer does; see [992](992-other-polarisation-in-a-long-silence.md).

**Test.** `radio/tests/system/packets/short_gap_brings_in_no_other_polarisation.py`, which its finder saw fail without the fix.

**Found by** an independent tester, who attacked the fix of 987.
