# 1960: The first seconds of a new sample rate are logged at the old one

**How it showed.** A digitiser is set to another rate during the night, and its VDIF headers state none. One second of a much higher rate, or two of any other, are logged at the wrong times, with no flag. Later ones are `malformed`.

**Promise.** A packet's samples are logged in the round of its time stamp (docs/digitisers.md).

**Cause.** Only a second's end shows its rate, and packets are logged as they come. This remains of [1623](1623-twice-the-rate-is-stretched.md).

**What was tried.** The rate check was [written anew](1926-wrong-rate-passes-for-good.md), and now uses the times of arrival too. That ended [a lower rate that went on for good](1961-lower-rate-in-the-night-goes-unseen.md), but cannot save the first packets.
The first of a new rate has the same header as one of the old, and comes at the same time to within a fraction of a packet.

**Fix.** Every second waits for its end, unless the headers state the rate: [the proof of a rate](../observatory/proven-streams.md). A receiver with no standby that dies takes that second with it, which is flagged, and so is no wrong answer.

**Test.** `radio/tests/system/packets/new_rate_is_not_logged_at_the_old.py`

**Found by** the developer who fixed 1623.
