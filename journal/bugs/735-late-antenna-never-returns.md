# 735: an antenna whose packets came 3 s later than the others' was flagged for good, once it had been silent

`receive` counted its packets as taken, and status was clean.

**Cause.** The attendant's flags trail the array by 2 s, so they stayed ahead of that stream, and the receiver skipped what the log had.

**Fix.** A receiver that gets packets while flags are ahead of them adds a round of flags itself, now and then. The attendant takes any other writer for the antenna, and stops.

**Test.** `radio/tests/system/attendant/antenna_that_lags_returns.py`.

**Cost.** What was flagged before its packets arrived stays flagged, and so do up to four rounds more for each second that it takes to catch up.

**Found by** an independent tester of the clients and connectors.
