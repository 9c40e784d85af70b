# 583: After a backup had been run, the original disks' later output was ignored

A run with no feed was restored and stopped. With the originals back, `read` exited 0 with the backup's rounds only.

**Cause.** Only a feed's seal noted that it rested on disks alone.

**Fix.** An output's does too, if all of its members had restarted. Rounds beyond what they had then are taken back, as [176](176-sealed-output-ignores-returning-disks.md)'s are.

**Test.** `tests/system/recovery/original_disks_bring_their_output_back.py`.

**Cost.** One more entry in the plan for each output, after each power cut.

**Found by** an independent tester of the log, who attacked the fix of 121.
