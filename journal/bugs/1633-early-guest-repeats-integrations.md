# 1633: A guest that begins near round 0 has integrations from before its `--from`

**Open.** With `--flag-kurtosis`, one guest goes `--to` 0.1 s, and another begins `--from` there. Both have integrations 0 and 1. At 5a247431, where the flagger settled sooner, they shared none.

**Promise.** A correlator gets the integrations that begin within its span, so nothing is repeated (docs/guests.md).

**Cause.** By the code, a guest that cannot settle by its `--from` starts at round 0. There `Labeller` takes everything for settled, and a guest's graph has no `begins`.

**Test.** `radio/tests/system/correlator/guests_share_no_integration_near_round_0.py`

**Found by** a tester of the clients and connectors.
