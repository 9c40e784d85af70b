# 731: receivers refused a night that was submitted again after its start, before any round was logged

**Cause.** Since [262](262-receivers-refuse-after-an-outage.md) UTC vouches for a feed's first packets unless the start lies long before the submission, and every resubmission moved that.

**Fix.** The plan keeps the time of the first.

**Test.** `radio/tests/system/packets/mended_source_is_taken_at_round_0.py`.

**Cost.** A field more in the plan, which older plans lack.

**Found by** an independent tester of the clients and connectors.
