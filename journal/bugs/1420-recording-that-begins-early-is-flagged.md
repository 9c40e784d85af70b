# 1420: a recording that begins before the graph's start is flagged as silent

**Symptom.** With `--flag-silent`, a source that takes longer than that to pass over the samples before round 0 is taken for dead. With no fault, all 10,000 rounds of the station that began first were flags. If all begin early, one lost machine does the same to the source that is started again.

**Promise.** Only a silent antenna is flagged, and a lost machine flags nothing (docs/correlator.md).

**Cause.** `VdifConverter::hold` calls `on_skipped` only from round 0 on, and a source can tell its agent only of a round above 0. By the code, `vdif` and `receive --pcap` are alike.

**Fix.** The round that a source tells of may be negative, and any word of progress counts. `feed` now uses the same word as `vdif` and `receive`, so the agent has one case.

**Cost.** The graph waits while a recording's early part is read.

**Test.** `radio/tests/system/attendant/recording_that_begins_early_is_not_flagged.py`

**Found by** a tester of the clients and connectors.
