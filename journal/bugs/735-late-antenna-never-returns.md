# 735: an antenna whose packets came 3 s later than the others' was flagged for good, once it had been silent

`receive` counted its packets as taken, and status was clean.

**Cause.** The attendant's flags trail the array by 2 s, so they stayed ahead of that stream, and the receiver skipped what the log had.

**Fix.** A receiver that gets packets while flags are ahead of them claims the log's next round, which no flags can pass.
At first it added rounds of flags itself, since the attendant takes any other writer for the antenna. That cost up to four rounds for each second of catching up.

**Test.** `radio/tests/system/attendant/antenna_that_lags_returns.py`, and `radio/tests/system/attendant/late_antenna_adds_no_flags_of_its_own.py`.

**Cost.** What was flagged before its packets arrived stays flagged, and so do the two seconds in which it makes sure that the flags are the attendant's.

**Found by** an independent tester of the clients and connectors.
