# 502: real VDIF was reckoned to run at twice its rate

With a graph that is no correlator, true packets were refused as `early` after an outage, for as long again.

**Cause.** Such a stream was taken for complex, to size the hold. The same figure was the receiver's clock.

**Fix.** The clock takes its rate from the packets.

**Test.** `radio/tests/system/packets/real_vdif_runs_at_its_own_rate.py`.

**Found by** an independent tester of the sources.
