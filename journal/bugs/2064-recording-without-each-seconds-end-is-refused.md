# 2064: A recording that lacks the end of each second is refused whole

**Open.** The last 3% of each second are missing, or have the recorder's fill pattern. `feed --vdif` logs none of the 582 sound frames, exits 2, and says to change a rate that is right. 5a247431 logs them all.

**Promise.** C9: missing frames are flagged, and the others are logged in the rounds of their stamps.

**Cause.** New with the fix of 1926, which names the missing frames as its cost. `VdifRateCheck::is_of_a_lower_rate` has a hundredth of slack, where it had a tenth, and no option overrules it. Frames of fill are not counted towards a second's length, though they bear the rate out.

**Test.** `radio/tests/system/vdif/recording_that_lacks_each_seconds_end_is_logged.py`

**Found by** a tester of the fixes to the observatory's commands.
