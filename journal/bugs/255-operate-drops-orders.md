# 255: `operate` exited 0 with orders that it had not logged

**Cause.** When the run had ended, it forgot what was on standard input.

**Fix.** It reads on for up to 2 s, and exits 1 if there is an order, or if the run had ended before it began and its input is still open.

**Test.** `radio/tests/system/attendant/operate_fails_with_orders_unlogged.py`.

**Found by** the review that listed the known bugs at c29404f.
