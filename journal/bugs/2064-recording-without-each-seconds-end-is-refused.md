# 2064: A recording that lacks the end of each second is refused whole

**How it showed.** The last 3% of each second are missing, or have the recorder's fill pattern. `feed --vdif` logs none of the 582 sound frames, exits 2, and says to change a rate that is right. 5a247431 logs them all.

**Promise.** C9: missing frames are flagged, and the others are logged in the rounds of their stamps.

**Cause.** New with the fix of 1926, which names the missing frames as its cost. `VdifRateCheck::is_of_a_lower_rate` has a hundredth of slack, where it had a tenth, and no option overrules it. Frames of fill are not counted towards a second's length, though they bear the rate out.

**Fix.** Frame numbers cannot tell 97 frames of 100 from a rate of 97, so up to a tenth they no longer decide. Such a second counts against the rate only if its packets just filled one second of the clock, with no pause after them.
Any other such second clears the suspicion, so two delays in a night do not add up to a refusal. That also mends a live sender of bursts, which had 190 of 855 frames logged.

**Cost.** This undoes a part of [1926](1926-wrong-rate-passes-for-good.md): without true times of arrival, a rate that is low by up to a tenth passes, as it did in 5a247431.

**Since then** such a recording is refused again, by [the proof of a rate](../observatory/proven-streams.md), but the message names `--trust-rate`, with which all of it is logged.

**Test.** `PacketRates.SecondsThatAllLackTheirEndsAreTakenAtAnyPaceOnTheUsersWord`, and `radio/tests/system/vdif/recording_that_lacks_each_seconds_end_is_logged.py`

**Found by** a tester of the fixes to the observatory's commands.
