# 1550: A short piped capture of half the rate is logged at the wrong times, with exit code 0

**Open.** `receive --pcap -` spreads 1.5 s, 750 packets, over 1,250 rounds, and exits 0. As a file it is refused.

**Promise.** Another rate is refused (docs/correlator.md).

**Cause.** Only the first pass asks for the misfit at a capture's end, and a declared pipe has none. This remains of [1472](1472-capture-of-half-the-rate-succeeds.md).

**Test.** `radio/tests/system/captures/short_pipe_of_half_the_rate_is_refused.py`

**Found by** a tester of the fixes to the sources.
