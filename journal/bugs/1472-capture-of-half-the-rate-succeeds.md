# 1472: A capture of half the rate is logged at the wrong times, with exit code 0

**Symptom.** Of ten seconds with EDV 1 headers, `receive --pcap` squeezes two into the first half of their seconds, leaves eight out as malformed, and exits 0. Its line of counts does name the rate. This is what remains of [1235](1235-half-the-rate-is-squeezed.md).

**Promise.** Exit code 0 means that the feed has all of a capture (docs/digitisers.md). Another rate is refused (docs/correlator.md).

**Cause.** `VdifDepacketiser::take` holds nothing back and only counts a misfit. Neither the first pass over the capture nor `vouch_for` looks at that count.

**Fix.** The first pass over a capture, and the receiver of a pipe, refuse a rate that does not fit with exit code 2. A capture whose stream is fully declared now has its first seconds looked at too.

A declared pipe has no first pass, so [its packets wait](1550-short-pipe-of-half-the-rate-succeeds.md).

**Cost.** A fully declared file has its first three seconds read and decoded twice, and logs nothing until the first pass is over.
A capture of the right rate is refused whole if its first seconds all lack the same end, of over a tenth, and its times show no pause there. No option overrules that.

**Test.** `radio/tests/system/captures/capture_of_half_the_rate_is_refused.py`

**Found by** a tester of the fixes to the inputs.
