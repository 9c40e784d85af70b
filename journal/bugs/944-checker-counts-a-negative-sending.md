# 944: the checker could report wrong bytes that were right

On a starved host `lost_input` broke `output` and `acknowledged`. Its record said that an antenna had sent up to round -399,950,593.

**Cause.** The checker holds its antennas by moving their start a million seconds on. An antenna asked twice how far it was due, and the hold began in between.

**Fix.** It asks once. No check has changed, and the system was not at fault.

**Test.** `Antenna` in tests/system/project/judge_test.py, which was seen to fail without the fix.

**Found by** a run of the fault tests.
