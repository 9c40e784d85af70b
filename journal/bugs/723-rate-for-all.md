# 723: a rate for all antennas got round the check of 2%

After `correct all ... rate=X`, any delay for one antenna put its rate back to 0. Its baselines then had 0.87 of their flux, at full weight.

**Cause.** A rate for all turns no baseline, so it was not checked.

**Fix.** It has the same limit as [one antenna's](362-opposite-rates.md).

**Test.** `radio/tests/system/attendant/rate_for_all_is_checked.py`.

**Cost.** A high rate for all is refused, even if no antenna would ever have been given another.

**Found by** an independent tester of the clients and connectors.
