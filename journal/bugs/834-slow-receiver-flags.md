# 834: the slower of two receivers logged flags in place of samples

**Cause.** The fix of [735](735-late-antenna-never-returns.md) took any round of flags at the log's end for the attendant's, also a saturated frame.

**Fix.** It does so only in a graph with `--flag-silent`, and once the log has ended in flags at eight looks in a row, which takes 2 s.

**Test.** `radio/tests/system/packets/slow_receiver_spares_what_the_other_has.py`.

**Found by** an independent tester, who attacked the fix of 735.
