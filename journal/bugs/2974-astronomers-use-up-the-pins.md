# 2974: The astronomers' key could use up a run's pins

**Kind.** Loss. It was in no release.

**Cause.** All keys shared the 1,000, so the operator's, a trigger's and an export's pins were then refused.

**Fix.** That key may add a pin only while the run has fewer than 500. No pin records whose it is.

**Test.** `trigger_test.py`.
