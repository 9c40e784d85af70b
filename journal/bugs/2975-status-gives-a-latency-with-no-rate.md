# 2975: `status` listed `--rate max --latency`, which `submit` refuses

**Kind.** Wrong message. It was in no release.

**Cause.** A run with no schedule has come to store the latency of its graph's own rate, for its batches.

**Fix.** It is listed only with a rate.

**Test.** `resuming_test.py`, which was failing.
