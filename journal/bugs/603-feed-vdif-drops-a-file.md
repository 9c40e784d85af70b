# 603: `feed --vdif` passed over a whole file, and exited 0

**Cause.** Trimmed rounds were all passed over if the first frame for them was flags, as it is in any file that begins within a second.

**Fix.** Until something has been acknowledged, it passes over only its own flags. What it passes over is counted.

**Test.** `radio/tests/system/vdif/feed_fails_if_it_drops_a_file.py`.

**Found by** an independent tester, who attacked the fix of 509.
