# 1633: A guest that begins near round 0 has integrations from before its `--from`

**How it showed.** With `--flag-kurtosis`, one guest went `--to` 0.1 s, and another began `--from` there. Both had integrations 0 and 1. At 5a247431, where the flagger settled sooner, they shared none.

**Promise.** A correlator gets the integrations that begin within its span, so nothing is repeated (docs/guests.md).

**Cause.** A guest that cannot settle by its `--from` starts at round 0. There `Labeller` takes everything for settled, and a guest's graph has no `begins`.

**Fix.** Its stages still run from round 0, and so give the night's bytes. But its outputs begin too late for an earlier integration to come out whole.

**What was rejected.** Writing `begins` into the guest's graph, as `recorrelate` does. That changes the graph's checksum, so `ms GRAPH` would refuse the output, and the user's file would not resume the run.

**Cost.** All of a guest's outputs begin together. So the beam of one that begins within 0.17 s of round 0 may begin up to that much after its `--from`. That became [2066](2066-early-guests-beam-lacks-its-start.md), whose fix has replaced this one.

**Test.** `radio/tests/system/correlator/guest_near_round_0_has_the_nights_results.py`, and `radio/tests/system/correlator/guests_share_no_integration_near_round_0.py`

**Found by** a tester of the clients and connectors.
