# 1696: Two bad frame numbers cost the rest of a live second, or of a capture

**How it showed.** In a stream whose rate has been borne out, a bit of the frame number sticks for two packets. A live receiver then drops the rest of that second: 88 sound packets of 100. A capture ends there with exit code 2, and is told to change its rate. So does one whose first second counts on, even by one frame.

**Promise.** `receive` logs each packet's samples in the round of its stamp, and flags only what is missing (docs/digitisers.md).

**Cause.** New with the fix of 1623. `VdifRateCheck::see` sets `overrun_second_` for any number beyond the rate that follows on from the last, and clears it only two seconds on. `Quarantine::check_rate` gives its verdict on the first second before that, and `misfit_of` does not ask `may_have_slipped`.

**Fix.** Frames beyond a second's end disprove the rate only if there are more than 8, or a tenth of a second's worth, or if the second before had some too.
Once the rate has been borne out, that second must also have come near its end.

**Cost.** A rate that is too low by no more than those few frames shows a second later, and two seconds are logged at it.

**What remains.** A capture whose first second counts on for longer looks like one of a higher rate, and is refused. A bit that sticks for longer within a second's last tenth costs the rest of that tenth.

**Test.** `radio/tests/system/packets/two_bad_frame_numbers_cost_no_other_packet.py`

**Found by** a tester of the fixes to the inputs.
