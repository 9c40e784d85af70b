# 1623: `receive` stretches a stream of twice the rate, and exits 0

**How it showed.** VDIF packets with EDV 0 come at twice the feed's sample rate, as when `--bandwidth` is half the true one. The first half of each second is logged as the whole second, with no flag, for as long as the stream lasts. The second half is counted as `malformed`. A capture exits 0. `feed --vdif` ends with exit code 2 in the first second of the same frames.

**Promise.** A packet's samples are logged in the round of its time stamp, and for a capture exit code 0 means that the feed has all of it (docs/digitisers.md).

**Cause.** `VdifConverter::take` knows that frames which count on beyond a second's end show a wrong rate. `VdifDepacketiser::take` only leaves each of them out. [1472](1472-capture-of-half-the-rate-succeeds.md) was the opposite mistake.

**Fix.** `VdifRateCheck` sees those frames too. A rate is borne out only when a second has ended where it should, and [until then packets wait](1550-short-pipe-of-half-the-rate-succeeds.md). A capture is refused with exit code 2.
After frames have counted on, each later second waits until its own end has judged it. To drop the stream from then on would lose a night to one missed pulse.

**Cost.** After such a pulse the feed stands for a second. If the rate changes during the night, [the first second or two of the new rate are logged](1960-first-seconds-of-a-new-rate-are-logged.md) before their ends show that.

**Test.** `radio/tests/system/captures/stream_of_twice_the_rate_is_refused.py`, and `Packets.ASecondThatCountsOnCostsNoneOfTheNextUnlessThatDoesSoToo`.

**Found by** a tester of the clients and connectors.
