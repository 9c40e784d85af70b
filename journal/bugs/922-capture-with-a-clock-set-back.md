# 922: a capture was dropped from where its host's clock had been set back

**Cause.** The packets' arrivals went back, so all that followed seemed to have come too soon. `receive` exited 0, and with `--until` logged flags.

**Fix.** A step back is taken out of a capture's times.

**Test.** `tests/bugs/922_*.py`, which was seen to fail without the fix.

**Found by** an independent tester of the clients and connectors.
