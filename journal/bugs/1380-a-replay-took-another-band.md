# 1380: a replay took another start or frequency

**Found by** a tester of the correlator, in the code.

**How it showed.** `replay --graph` with another `--start` or `--frequency` exited 0, and phased the voltages for a time or a band that they were not of.

**Cause.** Only guests were checked against the run whose feeds they read.

**Fix.** Replays have the same check. Simulated antennas are exempt.

**Cost.** A run that was given a wrong start or frequency cannot be put right by a replay. Feed its frames to a new run.

**Test.** `radio/tests/system/correlator/times_and_frequencies_test.py`.
