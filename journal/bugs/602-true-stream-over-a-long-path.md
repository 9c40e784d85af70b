# 602: a true stream was refused for good over a path of 0.3 s

**Cause.** Only stamps within a quarter of a second of the host's UTC were exempt from counting as a jump.

**Fix.** Stamps that are up to 1 s behind UTC are believed at once, and those up to `--max-gap` behind once they have lasted 10 s.

**Test.** `tests/bugs/602_*.py`.

**Cost.** A stream that is behind UTC can jump forward by that much unnoticed.

**Found by** an independent tester, who attacked the fix of 508.
