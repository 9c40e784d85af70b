# 1927: One bad frame number ends `feed --vdif`

**How it showed.** One second of a recording counts on by one frame, long after the rate was borne out. `feed --vdif` ends there with exit code 2. If the number of a file's first frame is damaged, nothing is logged. `unpack` takes the rest of both.
A capture still ends with exit code 2 if two numbers in a row are bad near the end of two seconds in a row. 5a247431 logs that one.

**Promise.** C21: one damaged frame is flagged and counted, and the rest is logged.

**Cause.** The fix of [1696](1696-two-bad-frame-numbers-cost-sound-packets.md) did not reach `VdifConverter::take`, which refuses on `counts_on` or if there is no earlier frame, even before `--from`. And `VdifRateCheck::see_excess` takes any numbers beyond the end for counting on, however far off they are.

**Fix.** A recording has no rule of its own any more. A frame whose number does not fit is damage, and [the length of its second](1926-wrong-rate-passes-for-good.md) says whether the rate is wrong. Frames with bad numbers only fill the places of missing ones there.

**Cost.** A recording whose very first second counts on by more than 8 frames is still refused, since its pipe may pause before the next can speak for it.

**Test.** `radio/tests/system/vdif/one_bad_frame_number_costs_no_other_frame.py`, and `Vdif.ALatePulseCostsOnlyItsOwnFramesButNumbersThatStayBadEndTheFeed`.

**Found by** a tester of the clients and connectors.
