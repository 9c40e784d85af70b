# 510: a delay beyond `--spare-delay` was confirmed, and flagged the antenna

**Cause.** `operate` did not compare it with what the filter banks' rings hold.

**Fix.** It refuses a delay that, with the antenna's own, could be more than that.

**Test.** `radio/tests/system/attendant/delay_beyond_the_ring_is_refused.py`.

**Found by** an independent tester of the correlator.
