# 1721: An idle run may not be trimmed after a burst

**Open.** A run with `--rate max` and `--retain 8000` was fed 13,000 rounds in two bursts, and then nothing. After 30 s its checkpoint was still at round 280, so it kept more than its retention. Nothing was lost.

**Cause.** Not traced. The checkpoint mostly stays at round 24 or 280, so a burst may outrun the limit on pending cuts, and an idle run reaches no other.

**Test.** `tests/system/disks/idle_run_is_trimmed_after_a_burst.py` shows it in about 35 runs of 40, and is not forced yet.
The set-up of 1442's test failed so twice. That now gives its run a rate, and should go back to `--rate max` once this is fixed.

**Found by** the test of 1442.
