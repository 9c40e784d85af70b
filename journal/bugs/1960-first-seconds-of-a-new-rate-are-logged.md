# 1960: The first seconds of a new sample rate are logged at the old one

**Open.** A digitiser is set to another rate during the night, and its VDIF headers state none. One second of a much higher rate, or two of any other, are logged at the wrong times, with no flag. Later ones are `malformed`.

**Promise.** A packet's samples are logged in the round of its time stamp (docs/digitisers.md).

**Cause.** Only a second's end shows its rate, and packets are logged as they come. This remains of [1623](1623-twice-the-rate-is-stretched.md).

**Test.** `radio/tests/system/packets/new_rate_is_not_logged_at_the_old.py`

**Found by** the developer who fixed 1623.
