# 257: `rate=` counted from the wrong moment

A source had a phase of 50 degrees at 22 GHz.

**Cause.** The filter bank took the geometry at the middle of what it filters, but the correction at the round's start.

**Fix.** Both are taken at the middle. Runs and archives carry their stages' code, so earlier ones audit as before.

**Test.** `radio/tests/system/correlator/delay_rate_counts_from_its_order.py`.

**Cost.** A new run with a `rate` has other bits than an earlier one, so the digest in `SameBits.FromTheFilterBank` has changed.

**Found by** the review that listed the known bugs at c29404f.
