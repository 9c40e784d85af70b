# 257: `rate=` counted from the wrong moment

A source had a phase of 50 degrees at 22 GHz.

**Cause.** The filter bank took the geometry at the middle of what it filters, but the correction at the round's start.

**Fix.** Both are taken at the middle. Runs and archives carry their stages' code, so earlier ones audit as before.

**Test.** `tests/bugs/257_*.py`.
