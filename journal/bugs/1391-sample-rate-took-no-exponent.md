# 1391: `--sample-rate` took no exponent

**How it showed.** `--sample-rate 2.048e6` was refused with `Could not convert`, though `--bandwidth` is written so.

**Cause.** It was read as an integer.

**Fix.** It is read as a real number, which must be whole.

**Cost.** None: a rate that was written in digits means what it did.

**Test.** `radio/tests/system/correlator/plain_options_test.py`.

**Found by** the review that listed the known bugs at 5a247431.
