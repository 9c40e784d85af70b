# 4521: `--dut1 45` was believed

**Kind.** Wrong answer, found by a trial.

**How it showed.** Milliseconds, or TAI - UTC, turned the Earth by arcminutes.

**Cause.** The stages allow 100 s, and nothing else looked.

**Fix.** `correlator` refuses over 1 s. The stages' limit stays, so that stored graphs open.

**Test.** `sky_test.py`.
