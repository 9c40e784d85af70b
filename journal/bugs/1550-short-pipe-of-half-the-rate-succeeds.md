# 1550: A short piped capture of half the rate is logged at the wrong times, with exit code 0

**How it showed.** `receive --pcap -` spreads 1.5 s, 750 packets, over 1,250 rounds, and exits 0. As a file it is refused.

**Promise.** Another rate is refused (docs/correlator.md).

**Cause.** Only the first pass asks for the misfit at a capture's end, and a declared pipe has none. This remains of [1472](1472-capture-of-half-the-rate-succeeds.md).

**Fix.** The first packets of a pipe, or of an empty feed, wait until a second has ended where it should (`Quarantine`). So do any whose headers could mean a lower rate. If the rate is wrong none of them is logged, live or not, and a pipe is asked at its end as a file is.
`feed --vdif` holds its first frames back in the same way, whatever their headers say.

At first the waiting packets did not count towards how far the stream had got, and two streams in long turns were [mixed again](1545-streams-in-turns-are-mixed.md). That bug's test showed it.

**Cost.** A feed's first round is logged up to a second later. A stream that pauses for half a second before its numbers can tell is taken at its word.
So is the first second or two of a live receiver whose feed has rounds already, since a failover must not wait.

**Test.** `radio/tests/system/captures/short_pipe_of_half_the_rate_is_refused.py`, and `radio/tests/system/packets/stream_of_half_the_rate_is_not_logged.py`.

**Found by** a tester of the fixes to the sources.
