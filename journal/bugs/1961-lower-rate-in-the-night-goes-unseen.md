# 1961: A stream whose rate falls during the night is logged at the wrong times for good

**How it showed.** A live VDIF stream has borne its rate out, and then goes on at half of it. Each later second's samples are squeezed into its first half, and the rest is flagged.

**Promise.** A packet's samples are logged in the round of its time stamp, and those of another rate are `malformed` (docs/digitisers.md).

**Cause.** `VdifRateCheck` holds short seconds only against the longest that it has ever seen.

**Fix.** Two seconds in a row that end at the same low number disprove the rate at any time, if their packets took the whole second to come. The first second that goes further is taken again, whole.
To go by the numbers alone was rejected: a stream that loses the end of each second has the same ones. But that one pauses.

**Cost.** None is known. A recording has no times of arrival, so `feed --vdif` still takes such seconds for lossy ones.

**Test.** `PacketRates.NoMoreThanTwoSecondsAreTakenOfARateThatHasChangedAndAllOnceItIsRightAgain`, and `PacketRates.SecondsThatHaveOnlyLostTheirEndsAreTaken`.

**Found by** a developer, while reading the code behind [1960](1960-first-seconds-of-a-new-rate-are-logged.md).
