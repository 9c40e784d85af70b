# 1926: A wrong sample rate passes for a whole night

**How it showed.** A VDIF stream of half the feed's rate is dealt out over two addresses. All of it is logged, squeezed into the first half of each second, and `receive` exits 0. At twice the rate it is logged stretched, though the exit code is not 0.
Half the rate also passes on one address, and in `tidelock vdif`, if each second's first frame is invalid. And a sound stream of 125 frames a second passes for one of 128, as 40 MHz would for the default 40.96.

**Promise.** O9 and C9: samples are logged in the round of their stamp, and those of another rate are malformed (docs/digitisers.md).

**Cause.** There is a `VdifRateCheck` for each destination, so none sees two frames in a row. It counts a short second only if frame 0 comes next. And `is_near_the_end` allows a tenth, even if every second ends at the very same number. This remains of [1235](1235-half-the-rate-is-squeezed.md) and [1623](1623-twice-the-rate-is-stretched.md).

**Fix.** `VdifRateCheck` was a set of rules about two frames in a row. It now measures each second of a sender and station, whatever the order, the address or the validity of its frames, and judges it when the next begins:

| a second | is |
|---|---|
| has more frames than fit, and the next does not lack just those | long |
| ends early by more than two frames, a hundredth and its own widest gap, and the next follows without a pause | short |
| otherwise comes within a tenth of its end | sound |

Two long ones, or two short ones of about one length, with no sound one between, disprove the rate. So does one that is long by more than 8 frames or a tenth. If an earlier second went further, a short one must also [have taken a whole second to come](1961-lower-rate-in-the-night-goes-unseen.md).
Headers that state the rate keep the tenth of slack.

**That left a part open.** To refuse 125 frames for 128 by their numbers [lost sound streams](2064-recording-without-each-seconds-end-is-refused.md) that lack the end of each second, whose numbers are the same. So a rate that was low by up to a tenth passed unless the times of arrival showed it.

**Second fix.** `VdifRateCheck` gave way to [the proof of a rate](../observatory/proven-streams.md). Both of those twins are refused, and `--trust-rate` settles which it is.

**Test.** `radio/tests/system/captures/wrong_rate_is_refused_however_the_frames_come.py`, and `PacketRates.*`.

**Found by** a tester of the clients and connectors.
