# 922: a capture was dropped from where its host's clock had been set back

**Cause.** The packets' arrivals went back, so all that followed seemed to have come too soon. `receive` exited 0, and with `--until` logged flags.

**Fix.** A step back is taken out of a capture's times.

**Test.** `radio/tests/system/captures/capture_is_logged_after_its_clock_steps_back.py`, which was seen to fail without the fix.

**Found by** an independent tester of the clients and connectors.
