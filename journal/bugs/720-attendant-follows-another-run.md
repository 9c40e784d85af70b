# 720: the attendant and `operate` took their counts from the latest run

Once any other run had been submitted, a correlator's control feed stood still under a clean status, or flags were logged into its antennas at the other run's pace, in place of samples yet to come.

**Cause.** Their request for status named no run.

**Fix.** It names theirs, and an answer about any other is ignored.

**Test.** `radio/tests/system/attendant/attendant_keeps_to_its_own_run.py`.

**Found by** an independent tester of the clients and connectors.
