# 1384: `beam` made values up

**Found by** a review of the promises.

**How it showed.** A value with no good input was written as its channel's mean so far, and nothing in the file told it from a measurement.

**Cause.** The format has no flags.

**Fix.** Such a value is 0, which no measured power is. `--fill-flagged` gives the mean, for a search that zeros would upset.

**Cost.** The default has changed: a search that took the filled file must now be given `--fill-flagged`, or mask the zeros.

**Test.** `radio/tests/system/correlator/nothing_is_left_out_test.py`.
