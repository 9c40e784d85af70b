# 945: another station at the start of a second capture cost the antenna's samples

**Cause.** Since 778 both streams were left out there, until one had fallen silent. What had been left out was then flagged.

**Fix.** A capture that is to follow on, and begins with several streams, is refused whole: exit 2, and nothing is logged.

**Test.** `radio/tests/system/captures/strays_do_not_flag_the_start.py`, which its finder saw fail without the fix.

**Cost.** It must be given again, with `--station`, `--sender` or `--port`.

**Found by** an independent tester, who attacked the fix of 778.
