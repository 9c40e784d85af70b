# 2030: A receiver logs the spool of another station

**Found by** a tester of the fix of [1965](1965-feed-that-waits-loses-the-sky.md), before that was released.

**How it showed.** A receiver with `--station 0` took over the spool of a killed one with `--station 1`, and logged it.

**Cause.** A spool's files named only the start and the rate. We had reasoned that an open feed would have taken those samples too.

**Fix.** They name all that chooses the packets, or turns them into bytes.

**Cost.** A successor at another address leaves the spool unlogged.

**Test.** `tests/system/sources/spool_of_another_station_is_not_logged.py`.
