# 1927: One bad frame number ends `feed --vdif`

**Open.** One second of a recording counts on by one frame, long after the rate was borne out. `feed --vdif` ends there with exit code 2. If the number of a file's first frame is damaged, nothing is logged. `unpack` takes the rest of both.
A capture still ends with exit code 2 if two numbers in a row are bad near the end of two seconds in a row. 5a247431 logs that one.

**Promise.** C21: one damaged frame is flagged and counted, and the rest is logged.

**Cause.** The fix of [1696](1696-two-bad-frame-numbers-cost-sound-packets.md) did not reach `VdifConverter::take`, which refuses on `counts_on` or if there is no earlier frame, even before `--from`. And `VdifRateCheck::see_excess` takes any numbers beyond the end for counting on, however far off they are.

**Test.** `radio/tests/system/vdif/one_bad_frame_number_costs_no_other_frame.py`

**Found by** a tester of the clients and connectors.
