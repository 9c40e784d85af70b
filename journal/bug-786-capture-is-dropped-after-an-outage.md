# 786: a capture was dropped after an outage, if its path had become shorter

**Cause.** The stream seemed to have jumped ahead. A live receiver knows better by UTC, but a capture's times were not compared with that.

**Fix.** They are, if the time of round 0 is known. In a capture whose own clock is wrong the rest is still counted as `early`; give it again, without `--until` the first time.

**Test.** `tests/bugs/786_*.py`, which was seen to fail without the fix.

**Found by** an independent tester of the clients and connectors.
