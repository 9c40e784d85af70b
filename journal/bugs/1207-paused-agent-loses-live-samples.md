# 1207: A pause of the head's agent lost samples that its receiver held

**Found by** a review of the project's own records: it is what remained of [1102](1102-paused-head-loses-its-samples.md).

**Symptom.** A feed had no standby, and its head's agent paused for 3 s. The receiver that was started in its place flagged the time before its first packet.

**Cause.** Only a feed with a standby kept its last head as a reserve, and only its receivers waited before they flagged, for 1.5 s.

**Fix.** Every feed with a source keeps that reserve until the next head gets samples. An agent keeps such a source running, but starts none, since nobody has promised that the command can run twice.
A receiver flags no outage while the reserve's machine is down, until the outage is older than `--hold`.

The wait is measured from the outage's first round, and not from the new receiver's start. Otherwise one that starts slowly would wait until the attendant took its antenna for silent.

**Cost.** Nothing tells a dead machine from a paused one. When a head with no warm standby dies, its feed stands for `--hold` and 1.5 s, where it stood for one or two seconds. No further sample is lost by that.
For a while the wait ended after a minute, because a test froze a head whose `--hold` was 120 s and wanted flags within 90. That lost the samples of a longer pause, so the limit is gone, and that test's `--hold` is 60 s.
A refused connection was not taken for proof of death, since a firewall refuses too.

**Test.** `tests/system/sources/paused_head_without_a_standby_keeps_its_samples.py`, and `tests/system/sources/head_that_pauses_for_over_a_minute_keeps_its_samples.py`.
