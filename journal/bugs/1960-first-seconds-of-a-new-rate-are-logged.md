# 1960: The first seconds of a new sample rate are logged at the old one

**Open.** A digitiser is set to another rate during the night, and its VDIF headers state none. One second of a much higher rate, or two of any other, are logged at the wrong times, with no flag. Later ones are `malformed`.

**Promise.** A packet's samples are logged in the round of its time stamp (docs/digitisers.md).

**Cause.** Only a second's end shows its rate, and packets are logged as they come. This remains of [1623](1623-twice-the-rate-is-stretched.md).

**What was tried.** The rate check was [written anew](1926-wrong-rate-passes-for-good.md), and now uses the times of arrival too. That ended [a lower rate that went on for good](1961-lower-rate-in-the-night-goes-unseen.md), but cannot save the first packets.
The first of a new rate has the same header as one of the old, and comes at the same time to within a fraction of a packet.

**Why it stays.** The only cure is to hold every second of every stream until its end. A receiver that dies would then take a second of sky with it, and that is the more common fault.
Headers that state the rate (EDV 3, or 1 with complex samples) are refused from the first packet. A capture with such a change never exits 0 if two of its seconds show it.

**Test.** `radio/tests/system/packets/new_rate_is_not_logged_at_the_old.py`

**Found by** the developer who fixed 1623.
