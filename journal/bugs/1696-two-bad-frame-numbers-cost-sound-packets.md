# 1696: Two bad frame numbers cost the rest of a live second, or of a capture

**How it showed.** In a stream whose rate has been borne out, a bit of the frame number sticks for two packets. A live receiver then drops the rest of that second: 88 sound packets of 100. A capture ends there with exit code 2, and is told to change its rate. So does one whose first second counts on, even by one frame.

**Promise.** `receive` logs each packet's samples in the round of its stamp, and flags only what is missing (docs/digitisers.md).

**Cause.** New with the fix of 1623. `VdifRateCheck::see` sets `overrun_second_` for any number beyond the rate that follows on from the last, and clears it only two seconds on. `Quarantine::check_rate` gives its verdict on the first second before that, and `misfit_of` does not ask `may_have_slipped`.

**Fix.** Frames beyond a second's end disprove the rate only if there are more than 8, or a tenth of a second's worth, or if the second before had some too.
Once the rate has been borne out, that second must also have come near its end.

That still refused a capture whose first second counted on for longer, and a bit that stuck for longer in a second's last tenth cost the rest of it, or all of the next.
So such frames are now judged when the next one fits. If the stream has left room for them, they only had wrong numbers, and say nothing of the rate: a higher one adds frames.

**Cost.** A rate that is too low by no more than those few frames shows a second later.

**Test.** `radio/tests/system/packets/two_bad_frame_numbers_cost_no_other_packet.py`, and `PacketRates.Nor*`.

**Found by** a tester of the fixes to the inputs.
