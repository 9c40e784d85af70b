# 1961: A stream whose rate falls during the night is logged at the wrong times for good

**How it showed.** A live VDIF stream has borne its rate out, and then goes on at half of it. Each later second's samples are squeezed into its first half, and the rest is flagged.

**Promise.** A packet's samples are logged in the round of its time stamp, and those of another rate are `malformed` (docs/digitisers.md).

**Cause.** `VdifRateCheck` holds short seconds only against the longest that it has ever seen.

**Fix.** Two seconds in a row that end at the same low number disprove the rate at any time, if their packets took the whole second to come. The first second that goes further is taken again, whole.
To go by the numbers alone was rejected: a stream that loses the end of each second has the same ones. But that one pauses.

At first that left out recordings and fast replays, which have no true times: all the rest of such a night was logged squeezed, with exit code 0.
They are now held to their numbers, as they always were in their first seconds. Two seconds that lack the same end, of over a tenth and at least 8 frames, end the input with exit code 2.

**Cost.** A recording, or a pipe to `feed --vdif`, whose seconds truly begin to lack so much is refused from there on. It was already if it began there.
The two seconds that show the change [are logged](1960-first-seconds-of-a-new-rate-are-logged.md), and a smaller fall [passes for loss](1926-wrong-rate-passes-for-good.md).

**Test.** `radio/tests/system/vdif/recording_whose_rate_falls_is_refused.py`, `PacketRates.NoMoreThanTwoSecondsAreTakenOfARateThatHasChangedAndAllOnceItIsRightAgain`, and `PacketRates.SecondsThatHaveOnlyLostTheirEndsAreTaken`.

**Found by** a developer, while reading the code behind [1960](1960-first-seconds-of-a-new-rate-are-logged.md).
