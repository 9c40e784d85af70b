# 602: a true stream was refused for good over a path of 0.3 s

**Cause.** Only stamps within a quarter of a second of the host's UTC were exempt from counting as a jump.

**Fix.** Stamps that are up to 1 s behind UTC are believed at once, and those up to `--max-gap` behind once they have lasted 10 s.

**Test.** `radio/tests/system/packets/true_stream_is_taken_over_a_long_path.py`.

**Cost.** A stream that is behind UTC can jump forward by that much unnoticed.

**Found by** an independent tester, who attacked the fix of 508.
