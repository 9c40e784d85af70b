# 4602: A guest without `--control` forgot its predecessor's orders

**Kind.** Wrong answer, found by a trial.

**How it showed.** It went back to the first field, and took a flagged antenna for good.

**Cause.** The check for a missing `--after` was made only if the new graph took orders.

**Fix.** It is made for every correlator. A review found that a later guest which was no correlator hid the one with the orders; it is now passed over. See [the rule](../observatory/between-runs-by-name.md).

**Test.** `first_orders_test.py`.
