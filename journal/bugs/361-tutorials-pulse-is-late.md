# 361: the discovery tutorial's pulse was 50 ms late

**Cause.** It took the beam's rounds for the antennas', though links delay them.

**Fix.** It reads the graph's lag, and allows for it.

**Test.** `radio/tests/system/correlator/discovery_test.py` now asks for the very time at which the pulse was planted.

**Found by** the review that listed the known bugs at c29404f, as a suspicion.
