# 155: the attendant was not restarted near a run's end

The run never ended.

**Cause.** A source was started only while its own feed lacked rounds, but the attendant also writes the antennas' flags.

**Fix.** The attendant is kept running for as long as the run is.

**Test.** `radio/tests/system/attendant/attendant_is_started_again.py`.

**Found by** the review that listed the known bugs at c29404f.
